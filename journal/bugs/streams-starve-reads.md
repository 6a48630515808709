# Streams that caught up shut out other reads

**Found by** a tester, a model, in [an unreleased fix](scan-bound-ends-streams.md). With 1,500 holders' streams catching up at one follower, all 8 statements and cancellations of other tokens got `overloaded`.
The streams also went on for 8.8 s after the majority was lost.

**Cause.** Streams waited without bound in the line in which other reads may wait 3 s, so no read reached its head. A stream in line had passed its read barrier.

**Fix.** Only eight streams stand in the replica's line, and one in each token's. The rest wait behind those. The sweep ends the streams in line once the replica has had no majority for a second.
The tester's script now has 0 of 52 calls fail, and the last stream ends 3.7 s after the other replicas are paused, at a load of about 150.

**Tests.** `service.TestAReadPassesALongLineOfStreams` and `TestAStreamInLineEndsASecondAfterItsReplicasMajority` fail without the fix.

**Cost.** While other reads fill the line, streams get only eight of its places, and so catch up more slowly.

**A test then failed now and then.** Every sweep asked whether the replica had a majority, and `TestAReplicaThatHasLongHadNoMajorityHoldsNoWrite` counts such questions. A sweep now asks only while a stream is in line.
