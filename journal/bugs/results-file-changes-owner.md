# Replacing `--results` dropped the file's owner and group

**Found by** a model that tested [the fix](results-file-loses-receipts.md) that caused it.

**Cause.** The new file took only the old one's mode.

**Fix.** It takes the group and the owner too, as far as the caller may give them.

**Test.** `cli.TestResultsReplaceTheOldFileWhole`, which can fail this way only as root.

**Cost.** A colleague who is not root becomes the file's owner. The group keeps its access.
