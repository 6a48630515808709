# One replica's uptime made every outpost leap

**Found** by a tester (a model). A replica restarted in a time namespace whose monotonic clock was 400 days ahead. When it next led, every outpost leapt that far, for good.

**Cause.** Wall clocks were put to a vote, but the outpost's clock itself was not. Each replica worked it out alone, and a new leader committed its own.
[A paused follower](paused-follower-follows-leap.md) and [a failed `AcceptClock`](refused-clock-accept-leaps-later.md) went wrong the same way.

**Fix.** Heartbeats carry each replica's clock. One that is over a minute ahead of both a majority's and the last committed reading shows and commits the majority's. With no recent votes it commits nothing that far ahead. The clock file also records the
machine's wall time, and is ignored if the uptime has gained over an hour on that, which protects an outpost of one replica.

The outvoted clock is corrected as it is read, and not reset. Resetting was the first design, but heartbeats that waited through a pause are old, and would have set a right clock back for good.
Replicas tell their uncorrected clocks, or three that had all followed a step would hold each other back.

**Tests.** `TestOneReplicasClockNeverMovesTheOutposts` and `TestALoneReplicaTrustsNoUptimeThatItsWallClockContradicts` failed before.

**Cost.** About 50 bytes a heartbeat. A replica of an earlier release counts as agreeing. An outpost of one replica still believes an uptime that jumps while it runs.
