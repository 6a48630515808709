# A new outpost's restarts counted as reboots until its first command

**Found by** `cli.TestProductionDataReplacedUnderRunningReplicas`, on a very busy host. It stops one replica as soon as all vote, and the other two then restart. They answered `no_majority` for two minutes.

**Cause.** [Starts before format 4 count as reboots](old-machine-beside-an-unaware-peer.md), and a ledger is in format 1 until its first command. That comes a moment after the first election.

**Fix.** A replica with an empty log that has heard this release from every peer counts as in format 4, since the first command will be.

**Test.** `TestANewOutpostSurvivesRestartsBeforeItsFirstCommand` fails without it. The test that found it is unchanged. **Cost.** No step back is possible in that moment.
