# Two joins still stopped finality in a relay's planned conjunction

**Found by** a tester, a model, on real processes, as it tried [the first fix](newcomer-stops-planned-conjunction.md).

| Cause | Fix |
|---|---|
| The newcomer's plan counted if its promise left before the blackout, although it would reach the relay too late | It must leave a light time earlier. The status and the manual say so |
| Another newcomer that had never started counted as a second relay | Outposts that have not joined don't count |

**Test.** The case "its promise would reach the relay late" of `sim.TestANewcomerBehindARelayStopsNoFinalityInItsPlannedConjunction` failed before, and so did `replica.TestAnOutpostThatHasNotJoinedIsNoSecondRelay`.

**Cost.** Such a newcomer joins after the blackout.
