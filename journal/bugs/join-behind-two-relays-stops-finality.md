# A newcomer behind two relays stops finality in their planned blackout

**Found by** a tester (a model), on real processes, in two runs of two. It is open, and costs only time.

**What fails.** Mars and Ceres plan the same blackout, and a newcomer is added with links to those two alone. It joins with no plan of its own. In the blackout, Earth's payment to Luna does not become spendable. With a link to Mars only, the join waits and Luna is paid.

**Cause.** `rosterProgress.eclipses` takes one relay away at a time, so each dark relay counts as a way round the other.

**No fix was tried.** One would take away every relay whose plan overlaps, and must not hold a join for plans that never overlap all at once. Finality goes on if the newcomer plans the same blackout.

**Test.** `replica.TestKnownIssueTwoDarkRelaysEachCountAsAWayRoundTheOther`.
