# A conjunction of the only relay was planned and estimated wrongly

**Found** by a tester (a model), where Ceres is reached only through Mars. The command said that the others would finalize as usual, and an estimate of 8 minutes took 68.

**Cause.** Blackouts were applied to a route's two ends only, and the command never looked at the links.

**Fix.** A forecast has the blackouts, and each cuts all its outpost's links. `ListConjunctions` names the outposts that a blackout cuts off, and the command says that everyone will wait unless they plan it too.
Estimates still start a route after the blackouts of its ends. Letting it run ahead to the nearest relay is right for a watermark, but not for the entries that the watermark counts.

**Tests.** `TestAnEstimateAllowsForTheBlackoutOfTheOnlyRelay` failed before. `TestABlackoutOfARelayHoldsARouteUpAndExplainsItsSilence` and `TestWhomABlackoutCutsOff` cover the new parts.

**Cost.** None.
