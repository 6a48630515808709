# An operator's token from the first release outlived `restore --keep-tokens`

**Found** by a tester (a model). It was issued after the backup, still paid after the restore, and was in no list.

**Cause.** The first release's operators' and auditors' tokens look like the admin folder's, and `--keep-tokens` spared all of those, although a backup says nothing of them.

**Fix.** In format 4 every restore ends the tokens that need no record, and writes a new one for the admin folder. That also ends half of [the tokens that came back](known-n22-tokens-come-back.md).

**Test.** `TestNoLabelSparesATokenFromARestore` asserted the old rule. It asserts the new one, which failed before, and the old one for format 3's logs.

**Cost.** After `--keep-tokens`, the admin folder needs the new token, and the first release's operators and auditors need new ones.
