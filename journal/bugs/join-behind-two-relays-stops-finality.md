# A newcomer behind two relays stops finality in their planned blackout

**Found by** a tester (a model), on real processes, in two runs of two. It cost only time.

**How it showed.** Mars and Ceres plan the same blackout, and a newcomer is added with links to those two alone. It joins with no plan of its own. In the blackout, Earth's payment to Luna does not become spendable. With a link to Mars only, the join waits and Luna is paid.

**Cause.** `rosterProgress.eclipses` took one relay away at a time, so each dark relay counted as a way round the other.

**Fix.** It takes away all the members that plan to be dark at one moment, for each moment at which a plan begins or ends. A blackout that the newcomer has planned too doesn't count, as before. Plans that never overlap hold no join back. The status names only the relays that the cut needs.

**Test.** `replica.TestAJoinWaitsOnlyIfEveryRelayIsDarkAtOnce`. Its case of the same blackout was marked as a known issue, and failed, before. On real processes, the tester's script now shows the join waiting for Mars and Ceres, and Luna is paid.

**Cost.** Such a newcomer joins only after the overlap, unless it plans the blackout of one of its relays.
