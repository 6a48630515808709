# The runbook restored a survivor that was behind a backup

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** In a blackout one replica's disk was full. The other two acknowledged 50 payments, were backed up, and lost their disks. The runbook said to restore the survivor, and all 50 were lost for good, though the backup had them.

**Cause.** The procedure took a survivor for the latest copy, and the command said nothing of a data folder's age.

**Fix.** The runbook has the operator find the copy that goes furthest. The command gives any copy's date and last log entry, in its question and in its report, and says so if the replica's own data goes further.
The log decides, since a disk is dated by the outpost's clock, which can be behind. Its term comes first, as in an election: a tester noted that a deposed leader's log can be the longest, and lack what its successor committed.
`raftgroup.TestADeposedLeadersLongerLogEndsEarlier` has that case, and `folder.TestWhichCopyGoesFurther` fails if only entries are compared.

**What the program can't do.** It can't refuse the survivor. A disk that stopped before the backup was made has the same bits whether there is a backup or not, and in a blackout so have the peers.
Nor can a later restore bring the payments back: they have been called `lost`, and [that was a double payment](tail-brings-back-lost-ids.md).

**Test.** `cli.TestARestoreSaysHowFarADiskGoes` failed before. The tester's script holds, since it asks for the date. Its control, which follows the new runbook, keeps all 50.

**Cost.** A restore reads the logs once more.
