# A restore did not read the data that its replica had set aside

**Found by** a tester, a model, by reading. It was then shown on real processes: a restore began from the opening balances, beside a `data/set-aside` that had a payment.

**Cause.** It read the folders that earlier restores had set aside, and not the one that a replica makes [when its group went on without it](../outlines.md).

**Fix.** It reads that folder too, in the replica's data and in each older one.

**Test.** `cli.TestARestoreReadsTheDataThatItsReplicaHasSetAside`.

**Cost.** Such a folder that is damaged, or one side of a fork, must be discarded by name.
