# A restore of every outpost spreads one outpost's lead (open)

**Found by** a tester, a model, on real processes. Only Mars had a lead, of 20 hours. After every outpost was restored, Earth stamped 20 hours ahead, and its payment to Luna waited. The fifth release has this too.

**Cause.** `lowestWatermark` takes the highest of the outposts' clocks plus leads, so Mars's newest entry raises every floor.

**A fix was made, and undone.** No frontier passes the lowest member's watermark, so d1863139 bounded what had been final by the latest clock plus the lowest lead.
Another tester [broke that](restore-of-all-reorders-kept-final.md): Earth raised its lead after the backups were made, and Mars's payment became final. The restore then gave its position to a new payment.

The copies are the same in both cases, so no restore can tell them apart. It must either wait or risk changing the final order, and it waits.

If every survivor has a lead, a restored outpost takes on the lowest for the same reason. It may have raised its own lead unheard, and shown all that as final.

**Tests.** `closing.TestKnownIssueARestoreOfEveryOutpostSpreadsALead` and `TestKnownIssueARestoredOutpostTakesOnItsSurvivorsLead`.
