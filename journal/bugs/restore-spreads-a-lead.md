# A restore of every outpost spreads one outpost's lead (open)

**Found by** a tester, a model, on real processes. Only Mars had a lead, of 20 hours. After every outpost was restored, Earth stamped 20 hours ahead, and its payment to Luna waited. The fifth release has this too.

**Cause.** `lowestWatermark` takes the highest of the outposts' clocks plus leads, so Mars's newest entry raises every floor.

**Not fixed**, for lack of time. The highest clock plus the lowest lead among members may do, but a floor that is too low would break the final order, so it needs the full random tests.

**Test.** `closing.TestKnownIssueARestoreOfEveryOutpostSpreadsALead`.
