# The shop's guide promised more for `incoming` than the ledger does

**Found by** a model that tested the guides.

**How it showed.** A live payment overtook a backlog, and a shop at Earth saw it as `incoming`. Mars then lost its disks, and the restore dropped the payment although Earth had a copy.

**Cause.** A restore keeps a stream up to its first missing entry, as docs/promises.md says. The guide and the README said that every copy had to be lost.

**Fix.** The two documents are mended. For the loss itself, see [the final entries that are lost](known-n17-final-entries-lost.md).
