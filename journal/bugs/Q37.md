# The lead went round while every replica replayed its log (Q37)

**Found by** a test on overloaded cores, and traced by a tester, a model. The lead changed six times, and payments resumed after 16.7 s.

**Cause.** A leader withholds its entries until it has replayed its log. Its watchdog then had it sit out, although each successor had as much to replay.

**Fix.** It sits out only if some other voter has finished replaying. The replay itself was nearly all of the 16.7 s, and that stays.

**Test.** `raftgroup.TestALeaderThatReplaysKeepsTheLeadWhileAllTheOthersReplayToo`. **Cost.** None.
