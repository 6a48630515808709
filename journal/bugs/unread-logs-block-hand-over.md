# While the logs were unread, a leader whose disk hung never handed over

**Found by** a tester, which was a model. With standard error stalled at all three replicas, a hung fsync at the leader stopped payments for good.

**Cause.** A replica counted as stuck whichever loop was, and no stuck replica could be a successor. Only the loop that had been stuck longest was named.

**Fix.** The heartbeat says whether payments wait for the stuck loop, and names such a loop first. Only that rules a replica out as a successor, as a measure for slow ones, or as a well peer for a rebuild.
A replica of the last release doesn't say, so any stuck loop there counts as before.

**Test.** `TestHungLeaderHandsOverThoughNoLogIsRead`. **Cost.** None.
