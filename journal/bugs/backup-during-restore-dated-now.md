# A backup made during a restore was dated now

**Found by** a model that tested restores.

**How it showed.** A nightly backup during a restore lacked the five payments that were still to come back from a peer, and said that it was current.

**Cause.** The backup learned what was committed from a call that a recovering outpost answers on purpose.

**Fix.** It asks with an ordinary read, which an outpost turns away while it is being restored or has halted, and the backup is then refused. A stopped replica can't be asked.
If its copy shows the start of a restore, the log is applied in a temporary folder to see whether that ended. We first meant to read this from the log alone, but the end of a restore is the result of a step, and no command marks it.

**Test.** `cli.TestNoBackupIsMadeDuringARestore`, running and stopped.

**Cost.** No backup during a restore or a halt. The data folder of a stopped replica can still be compared and restored from. A backup with no majority soon after a restore needs room for a second copy [beside the first](salvage-needs-tmp-room.md).
