# With passes of one second, a stream doesn't cross a link

This bug is open. It costs only time. It was reproduced late, and no fix was tried.

**Found by** a tester, a model, once. Another model repeated it on real processes: three outposts in a line, with a true plan of one second a minute on each link.
One stream had not crossed one link after 50 passes, in three runs of three at 60x. With passes of 3 s everything arrived in two.

**Cause.** Not traced. Such a pass is no longer than the sender's tick, and shorter than its margin for a pass's edges.

**Test.** `link.TestKnownIssuePassesOfASecondHoldUpFinality` is expected to fail. It shows a delay of minutes and no standstill, so it may not have the whole cause.
