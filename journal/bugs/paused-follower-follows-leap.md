# A paused follower followed a leap of over an hour

**Found** by a tester (a model). An outpost's machines were 70 minutes ahead while a follower was paused for 20. When that follower later led, every outpost went 69 minutes ahead.

**Cause.** It read old heartbeats first, so the leap came to it in two steps of under an hour. As the leader it committed its own clock.

**Fix and cost.** Its clock is now [outvoted](clock-file-trusts-other-uptime.md).

**Test.** The last case of `TestOneReplicasClockNeverMovesTheOutposts`.
