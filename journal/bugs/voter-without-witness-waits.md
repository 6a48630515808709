# A replica said that it voted before its witness was written

**Found by** a tester, a model, with 700 ms on each sync. It is the likely cause of Q35 and Q98, the rare failure of `cli.TestProductionDataReplacedUnderRunningReplicas`.

**How it showed.** A replica with no witness showed `follower` and a majority, and was killed before its next sync. Its restart counted as a reboot, so two of three waited for the third.

**Cause.** The role went by the disk being current, which is true in memory at once. The write that tells the witness was only queued.

**Fix.** The role is `waiting` until the witness has the replica's own placement.

**Test.** `raftgroup.TestAReplicaThatSaysItVotesCanBeRestarted`. **Cost.** A start shows `waiting` for one more sync. It votes no later.
