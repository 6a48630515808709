# A replica said that it voted before its witness was written

**Found by** a tester, a model, with 700 ms on each sync. It is a cause of Q35 and Q98, the rare failure of `cli.TestProductionDataReplacedUnderRunningReplicas`.

**How it showed.** A replica with no witness showed `follower` and a majority, and was killed before its next sync. Its restart counted as a reboot, so two of three waited for the third.

**Cause.** The role went by the disk being current, which is true in memory at once. The write that tells the witness was only queued.

**Fix.** The role is `waiting` until the witness has the replica's own placement.

**The link to Q35.** We ran that test unchanged, with `strace` adding 700 ms to each sync of the first process of mars/2. On 46dfa334 it failed 3 of 4 runs, with two minutes of `no_majority` as in Q35. With the fix it passed 6 of 6, at a load of over 200.

**Test.** `raftgroup.TestAReplicaThatSaysItVotesCanBeRestarted`. **Cost.** A start shows `waiting` for one more sync. It votes no later.
