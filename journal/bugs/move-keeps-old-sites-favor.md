# A moved outpost promised its old site's gaps

**Found by** a tester, a model, on real processes. A contact plan favored Earth, and Mars was moved beside Earth. At the old site's next gap Mars made its promise, and its payments waited with the new link up.

**Cause.** A move left the contact plan as it was, and the favor's promises follow that plan. So do a link's rests and rates.

**Fix.** From format 6, the survivor that publishes the new site drops that outpost's contacts from the plan, which then spreads as any plan does. The restore does the same, since its copy may have a plan that nobody else has.
The new version is only a millisecond later than the old, so it replaces no plan that an operator has loaded since.

**Tests.** `sim.TestAMovedOutpostPromisesNoGapOfItsOldSite` was the marked test, and `contacts.TestAPlanWithoutAnOutpostKeepsTheRest` checks the version. On real processes the tester's case shows before, and holds after.

**Cost.** Passes that the new site keeps must be loaded again. A plan with no other contacts ends, and its favor with it.
