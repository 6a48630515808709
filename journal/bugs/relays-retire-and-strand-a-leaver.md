# Two relays retired, and cut off an earlier leaver behind them

**Found** by a tester (a model), with no fault. Mars waited for details, both its relays retired meanwhile, and finality stopped for good.

**Cause.** Each relay counted the other as Mars's path. The test for the outposts that stay left earlier leavers out.

**Fix.** While an earlier leaver has no path through the outposts that stay, leavers wind up one at a time, in the order of the history. One that would cut others off loses its turn.

**Wrong guess.** "Wait until every earlier leaver has a path through those that stay" deadlocks. In a line of three leavers whose nearest began first, that one waits for the farthest, which would then wait for it.

**Tests.** `sim.TestRelaysWaitForAnEarlierLeaverBehindThem`. `sim.TestNoOrderOfLeaversCutsOneOff` tries every order in a ring of five. It passes without the fix too, and is there to catch a deadlock. The Spin model doesn't have this rule.

**Cost.** Leavers that relay for each other take a few round trips each, where they went together. A leaver on the previous release doesn't wait.
