# The only relay could retire, if an outpost that had never started had links around it

**Found by** a tester, which was a model. Luna retired, and no payment from Earth reached Mars again. Turning the unstarted outpost away then left a network file that no command would load.

**Cause.** `cutOff` looked for paths through every outpost that had a slot. A withdrawal checked no paths.

**Fix.** The members must stay connected without any outpost that has not joined, both when a leave is announced and before it winds up. Turning an outpost away is refused if others would have no path without it.

**Tests.** `sim.TestAnOutpostThatHasNotJoinedIsNoWayAroundALeaver` and `sim.TestTurningAwayTheOnlyRelayOfAnotherIsRefused`.

**Cost.** A relay can retire only once it has heard of its successor's join.
