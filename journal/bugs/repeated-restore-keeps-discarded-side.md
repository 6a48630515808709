# A restore that was run again for the other side of a fork kept the first side

**Found by** the model that fixed [a repeated restore's tokens](repeated-restore-ends-kept-tokens.md), by looking for the same mistake. On real processes, a restore with `--discard vault` was followed by one that discarded the disk instead. It exited 0, with the disk's side and without the vault's payment.

**Cause.** The first run's unfinished restore counted as a copy, and was ranked against the vault by its last index alone. Forks were looked for only among copies of one life.

**Fix.** The log that a waiting restore began with is compared with the other copies of that life. If the choice would drop requests, the restore refuses as for any fork.

**Test.** `cli.TestARestoreThatIsRunAgainForTheOtherSideOfAForkDoesNotKeepTheFirst`.

**Cost.** None.

**Not covered.** Once a waiting restore has run long enough to cut a snapshot, that log is gone, and it is ranked as before.
