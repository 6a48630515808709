# A newcomer never joined if its neighbour had moved before it started

**Found by** a tester, a model, on real processes.

**Cause.** An outpost sent sites only to neighbours whose reports lacked them. The newcomer's reports went to the destroyed site.

**Fix.** While any neighbour has not been heard, an outpost's status carries its own site. The newcomer then reports to the right place, and gets the other sites as usual.

**Test.** `sim.TestANewcomerIsToldOfAMoveFromBeforeItStarted` failed before.

**Cost.** Until then each status of an added or moved outpost is longer by one site.
