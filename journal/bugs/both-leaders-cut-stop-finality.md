# If each end's leader alone couldn't reach the other end, finality stopped

**Found by** a tester (a model), in production mode, with two outposts and no third path. What each leader sent to the other outpost was dropped, and all four followers were heard. After 170 s nothing new was final,
both leaders were the same, and neither end had an alarm. One cut leader alone hands over in about 8 s. 3c9c54b does the same.
The alarm `stalled` did come at both ends after 61 minutes, when a model ran the case for that long.

**Cause.** Each end missed the calls of the other's leader. But that verdict travelled only in reports, which only leaders send.

**Fix.** From format 4 a call's second byte, which was zero, has the slots that its sender misses on the opposite link. A replica heeds it only while the link is dark but for calls, and only if the call came after the last report.
As with a report, it must have been calling for long enough before. So nothing changes while a leader is heard, and no datagram changes its size or its time. Both leaders now hand over, and the tester's script holds after 9 s.

A call can add a verdict, but never takes away a report's. Earlier formats send a zero, and [erasing verdicts](dark-link-names-well-replica-sick.md) is what stopped finality once before.

**Tests.** `link.TestTwoLeadersThatAreCutOffAtOnceFindOut` and `sim.TestLeadersThatNoLinkHearsHandOverThoughNoReportCrosses` failed without the fix. `TestAnAnswerFromBeforeAReplicaWasBackDoesNotCount` failed
without the check of how long the replica had been calling.

**Cost.** None in bytes. Until every outpost reads format 4, the bug remains.

**Still open: a ring of one-way links.** No link leads straight back there, so each verdict has to pass the other leader that is cut off. Followers would have to relay verdicts about other links, which takes
a new record and rules for its age. That was too much to make safe. `TestKnownIssueTwoLeadersThatAreCutOffInAOneWayRingNeverFindOut` shows it.
On real processes finality stood for the 9 minutes of the run, and was back 14 s after one of the two leaders was restarted.
