# An outpost that retired just after its restore stayed "leaving"

**Found by** a tester, a model, on real processes, in six runs of nine. Earth called Mars retired, and Mars waited for Earth for ever.

**Cause.** A leaver closes its own links once every member has reported its last entry as final. One that waits for a closing can't, so the others do it at once.
They went by its newest status, which on a short link can still be from a restore that has ended. Their last report then never left.

**Fix.** A status doesn't count as waiting if the closing that frees it is already known.

**Test.** `sim.TestAnOutpostThatLeavesJustAfterItsRestoreLearnsThatItHasRetired` failed before. A first try at 60 times the speed did not, since statuses then come often enough.

**Cost.** If such a leaver really hears nothing more, the others close its links only after an hour's silence.
