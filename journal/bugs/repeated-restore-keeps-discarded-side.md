# A restore that was run again for the other side of a fork kept the first side

**Found by** the model that fixed [a repeated restore's tokens](repeated-restore-ends-kept-tokens.md), by looking for the same mistake. On real processes, a restore with `--discard vault` was followed by one that discarded the disk instead. It exited 0, with the disk's side and without the vault's payment.

**Cause.** The first run's unfinished restore counted as a copy, and was ranked against the vault by its last index alone. Forks were looked for only among copies of one life.

**Fix.** The log that a waiting restore began with is compared with the other copies of that life. If the choice would drop requests, the restore refuses as for any fork.

**Test.** `cli.TestARestoreThatIsRunAgainForTheOtherSideOfAForkDoesNotKeepTheFirst`.

**Cost.** None.

**After a snapshot.** A waiting restore that had cut a snapshot no longer had that log, and was not checked. From format 6 a restore's first command has an outline of its copy's committed terms, which the state keeps until the restore ends.
An outline doesn't show whether a side had any requests, so such a restore is taken to have some. `copies.TestAWaitingRestoreIsOneSideOfAForkAfterItsSnapshotToo` failed before. This case was not run on real processes.
