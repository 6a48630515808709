# A newcomer behind a relay stopped finality in the relay's planned conjunction

**Found by** a tester, a model, by reading. Another model showed it on real processes. Mars planned a conjunction, and Phobos was then added behind Mars. In the blackout, a payment from Earth never became final at Luna.

**Cause.** Every outpost that a blackout cuts off must promise. `conjunction plan` names those that it knows, but nothing looked at plans when an outpost joined later.

**Fix.** The sponsor writes no join while a planned blackout would cut the newcomer off, unless the newcomer has planned it too. `outpost add` and `outpost list` say what it waits for.
We did not have the newcomer copy the plan. Its promise would then go out even if the relay's plan were cancelled, and no promise can be taken back.

**Test.** `sim.TestANewcomerBehindARelayStopsNoFinalityInItsPlannedConjunction` failed before. The case on real processes holds now, with and without a plan at Phobos.

**Cost.** Such a join takes one more command, however far off the conjunction is.
