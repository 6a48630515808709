# A moved outpost promises its old site's gaps (open)

**Found by** a tester, a model, on real processes. A contact plan favored Earth, and Mars was moved beside Earth. At the old site's next gap Mars made its promise, and its payments waited with the new link up.

**Cause.** A move leaves the contact plan as it is, and the favor's promises follow that plan.

**Not fixed**, for lack of time.

**Test.** `sim.TestKnownIssueAMovedOutpostPromisesItsOldSitesGaps`.
