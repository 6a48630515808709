# A waiting restore's data was said to go further than a newer backup

**Found by** a model that tested [the fix that brought this warning](stale-survivor-beats-newer-backup.md), on real processes.

**How it showed.** A restore from Monday's backup waited in a blackout, and Tuesday's turned up. The command warned that the replica's own data went further. An operator who heeded that lost Tuesday's 50 payments.

**Cause.** A waiting restore adds a step to its log each second, so its date and its last entry say nothing of its payments.

**Fix.** Data whose log has a restore, and not the closing that opens it, is not compared by its date or its log. We first took it to go no further than the copy that it began from, [which lost payments too](waiting-restore-said-to-hold-nothing.md). The runbook counts only restores that ended.

**Test.** `cli.TestAWaitingRestoreInTheDarkGoesNoFurtherThanItsCopy` failed before. The tester's script holds.

**Cost.** None.
