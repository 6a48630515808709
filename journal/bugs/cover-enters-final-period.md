# A cover could enter a period that was already final

A tester, a model, showed this on real processes. The closer's clock was behind, and a cover was dated in a period whose sums "never change".

**Cause.** A cover's date was capped by the closer's wall clock, which nothing checks.

**Fix.** No wall clock dates an entry. Each outpost answers a ballot with the clock reading up to which it holds each stream, and a cut has the highest. The new incarnation dates nothing before that:
no cover, no entry of a tail, and no new payment. It is to dates what the floor is to stamps. A lost credit lay after that reading, so there is still room for its cover.

At first a cut inherited the reading of the last cut before it. A random restore then stopped: every copy of the entries before that cut was lost, and their covers had no room. It now inherits only from the incarnation that it ends.

**Test.** `sim.TestACoverIsDatedBetweenTheFinalPeriodsAndItsSpending`, whose case with slow clocks failed before. Reads in the random restores now note the periods that are final, and no later entry may be dated in one.

**Cost.** About ten bytes for each stream in a report during a restore. A closing leaves the reading out while some outpost doesn't read format 4, and then makes no covers.
