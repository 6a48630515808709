# `accepted_at` was before the call

**Found by** recorded storms, in which it was 3.3 and 4.1 mission seconds early. A tester, a model, later showed the same on real processes by delaying the messages between replicas by 60 ms at 60x. The storms' records are gone, so it is only inferred that they had this cause.

**Cause.** A replica took another's wall time to be of the moment when its heartbeat was read. Two late heartbeats then outvoted the leader's own right clock. Just after a start, when only two machines are heard, one was enough.

**Fix.** Each heartbeat echoes the other replicas' uptimes, which gives its receiver the round trip. A wall time that is behind another by no more than that counts as the other. A heartbeat that has no echo yet can be as old as the receiver's process, up to two seconds.

Believing the own clock whenever the others are under two seconds behind would have needed no echo. But one fast machine would then move the outpost by that much, for good.

**Tests.** `clock.TestLateHeartbeatsDoNotHoldTheClockBack` fails without the fix. `TestAMachineThatIsFastByMoreThanARoundTripIsOutvoted` bounds it. The tester's script, `clock-lags-by-heartbeat-delay`, holds.

**Cost.** One machine that is fast by less than a round trip is followed. A heartbeat's description is about 80 bytes longer. Heartbeats from the fifth release count as before.
