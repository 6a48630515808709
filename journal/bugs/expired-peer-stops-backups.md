# One follower's expired certificate stopped backups at the healthy replicas

**Found by** a model that tested [the fix](interrupted-restore-skips-guard.md) that caused it.

**Cause.** The search for a serving replica ended at the first one that could not be asked.

**Fix.** It asks them all, and that error counts only if none is serving.

**Test.** `cli.TestOneReplicaThatCannotBeAskedStopsNoBackup`.

**Cost.** None.
