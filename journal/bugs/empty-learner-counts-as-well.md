# A replica with read errors gave up while another was still an empty learner

**Found by** a tester, which was a model. Ten seconds of `EIO` during a rebuild left the outpost down after the errors had ended.

**Cause.** A new learner's own list of members is from before its admission, and shows a voter of the old id in its slot. The check for well peers didn't compare the ids. Once it had given up, the replica never read the file again.

**Fix.** One function says whether a hello is a voter's. The check before leaving for a damaged snapshot had the same gap, and uses it too. A replica that rejoins for an unreadable file goes on reading until it is admitted.

The test of that last part failed at first. The leader had appended the removal with no majority, and it was committed as soon as the replica came back. So the leader now removes a voter only while it has a majority,
and counts its three ticks from the request, and not from the process's start.

**Tests.** `TestUnreadableReplicaOutlastsAnEmptyLearner` and `TestRejoiningReplicaGoesOnReading`. **Cost.** A running replica is admitted about 150 ms later.
