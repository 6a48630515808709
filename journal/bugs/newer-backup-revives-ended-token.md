# A restore from a newer backup revived a token that an earlier restore had ended

**Found by** a model that checked [the fix before it](ended-tokens-revived-after-dark-restore.md), on real processes. It restored Monday's backup with `--keep-tokens`, which ended a token issued since, and then Tuesday's.

**Cause.** The cut said that a restore kept all of its backup's tokens, and a later restore took that to hold for any backup.

**Fix.** The cut has the count and the sum of the ids that were kept. A later restore takes as many of its own, oldest first. If they have that sum it ends the rest, and otherwise it ends all. So clocks only suggest which to keep.

**Test.** `sim.TestANewerBackupRevivesNoTokenThatAnOlderOnesRestoreEnded` failed before, in both cases. The script holds.

**Cost.** About 20 bytes more in the answers of such a restore. A second restore from a backup with fewer tokens than the first kept now ends them all.
