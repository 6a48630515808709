# Restoring a survivor that is behind a backup loses the backup's payments

Ended by the vault and [a restore that reads every copy](../restore-from-every-copy.md). When this was written it was still open, and the following shows that no fix is possible. The runbook no longer leads an operator into it.

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** In a blackout one replica's disk was full. The other two acknowledged 50 payments, were backed up, and lost their disks. The runbook said to restore the survivor, and all 50 were lost for good, though the backup had them.

**Cause.** A restore ends the old stream where its source and the peers do. The procedure took a survivor for the latest copy, and the command said nothing of a data folder's age.

## Why no fix exists

**The first restore can't refuse.** Take two histories in which the survivor goes down during a blackout, and the other two disks die later. In one a backup is made in between, and in the other none is.
The survivor and the peers have the same bits in both, since a backup is a folder that the operator carries off. In the second the survivor is the best copy there is, so it must be restored. Then it is in the first too.

**The second restore can't make up for it.** By then the outpost has called those payments `lost`, and the history has gone on without them.
A payer may have paid again in any way, under a new key or from another account, and nothing ties that to the lost payment. Bringing such payments back [was a double payment](tail-brings-back-lost-ids.md).

This is not [the loss of what no copy has](known-n17-final-entries-lost.md), nor [a vouch for an old disk](known-n18-old-disks.md): a copy exists, and no id is given twice. So it has a line of its own in the README.

## What was changed around it

The runbook has the operator find the copy that goes furthest. The command gives any copy's date and last log entry, in its question and in its report, and says so if the replica's own data goes further. That takes one more read of the logs.
The log decides, since a disk is dated by the outpost's clock, which can be behind. Its term comes first, as in an election: a tester noted that a deposed leader's log can be the longest, and lack what its successor committed.
`raftgroup.TestADeposedLeadersLongerLogEndsEarlier` has that case, `folder.TestWhichCopyGoesFurther` fails if only entries are compared, and `cli.TestARestoreSaysHowFarADiskGoes` failed before.

We first called that a fix, because the tester's script held. But the script only asks for the date, and its payments are lost as before. Its control, which follows the new runbook, keeps all 50.

**Test.** `sim.TestKnownIssueRestoringAStaleDiskLosesWhatANewerBackupHas` is expected to fail. It also requires that the backup alone keeps the payment.
