# A last disk could not be backed up without room in `$TMPDIR`

**Found by** a model that tested the operator's tools. [An earlier fix](backup-during-restore-dated-now.md) caused it.

**How it showed.** With a small `/tmp`, `backup create` on the last disk of an outpost that had been restored before failed, and deleted its copy.

**Cause.** To see whether that restore had ended, it replayed a second copy in `$TMPDIR`, which is seldom on a disk that holds the data.

**Fix.** The second copy is made in the new backup's folder, whose disk the operator chose for this.

**Test.** `cli.TestNoBackupIsMadeDuringARestore` ends with no `$TMPDIR`.

**Cost.** Such a backup needs twice its size for a moment. Restoring straight from the data folder needs no such copy.
