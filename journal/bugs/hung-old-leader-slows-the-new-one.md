# A new leader sent a MiB of log to a hung replica for every read

**Found by** a tester, a model. Reads fell 25-fold beside an old leader whose disk hung.

**Cause.** A follower that has accepted no append from this leader stays in Raft's probing state, in which each response to a heartbeat has the same entries read and sent again.

**Fix.** While the others make a majority, the leader lets Raft see one such response in ten ticks. It goes by Raft's state and not by health, so it also covers a follower whose entries are lost on the way.

**Test.** `raftgroup.TestANewLeaderSeldomProbesAFollowerWhoseDiskHangs`. **Cost.** If a probe to a spare follower is lost, the next comes half a second later.
