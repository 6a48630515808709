# A backup was called equal to a waiting restore that had a lost peer's payments

**Found by** a tester, a model, in [the fix before](waiting-restore-said-to-hold-nothing.md). Mars's restore waited for a dark outpost and took in 20 payments of Earth's, which then lost its disks.
The command called a newer backup of Mars just as good, and restoring it lost all 20.

**Cause.** It counted only Mars's own stream.

**Fix.** It compares every stream. As before it warns and doesn't refuse, so an operator who goes on [still loses them](stale-survivor-beats-newer-backup.md).

**Test.** `cli.TestAWaitingRestoreThatHasAPeersPaymentsGoesFurtherThanABackup` failed before. The tester's script holds.

**Cost.** None.
