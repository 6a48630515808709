# A leader handed over to a follower that was still replaying

**Found by** a tester, which was a model. Payments stopped for 1.3 s, although the other follower was ready.

**Cause.** Successors were ranked by their logs, and not by what they had applied.

**Fix.** One that has not applied what was committed a second ago ranks behind one that has.

**Test.** `TestHandOverPassesOverAFollowerThatIsReplaying`. The script's wait is now 0.15 s. **Cost.** None.
