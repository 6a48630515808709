# Two runs that met the end of a long outage both paid

**Found by** a model that tested [the fix for leaps of the clock](sheet-paid-twice-after-long-power-cut.md), which brought it. An outpost was paused for four days, with runs of one sheet waiting under different names.

**Cause.** `GetStatus` gave the live clock, which had the outage in it, with the sum of the committed leaps, which didn't have it yet. A run that asked just then took a period that no other run looks at.

**Fix.** The status also has `clock_committed`, from the same state as the sum, and the period goes by that. An old reading gives an old period and an early `not_after`, so it can stop a run but never lets one through.

**Test.** `payrun.TestALeapThatIsNotCommittedYetMovesNoReservation` pays twice without the fix.

**Weighed.** Counting the uncommitted gap as a leap needs no field. But a follower that was paused by itself would then give an old period with a late `not_after`, which pays twice too.

**Cost.** One field. A run that asks before the leap is committed waits up to two seconds for that. Without the wait it ended as `too_late` in five rounds of eight, as `payrun.TestARunWaitsForALeapToBeCommitted` shows.
