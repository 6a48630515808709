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

**A ring of one-way links.** No link leads straight back there, so each verdict has to pass the other leader that is cut off. On real processes finality stood for the 9 minutes of a run.
A model replaced the rule above with a general one. A receiver that hears only calls makes an *absence*, and every replica's calls flood the absences that it has lately heard. An absence dates from the last call
that arrived, so a later report overrules it, and a count of hops ends its travels. The second byte is still written, for the previous release to read.

The first attempt made absences from the same roll as reports. A link that came back then blamed a replica that had been down when it went dark. Each absence now needs fresh evidence.
`link.TestLeadersThatAreCutOffInAOneWayRingFindOut` cuts off one, two and all three leaders of a ring.
