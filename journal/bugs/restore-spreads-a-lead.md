# A restore of every outpost spread one outpost's lead

**Found by** a tester, a model, on real processes. Only Mars had a lead, of 20 hours. After every outpost was restored, Earth stamped 20 hours ahead, and its payment to Luna waited. The fifth release has this too.

**Cause.** The closer bounded what had been final by the highest of the outposts' clocks plus leads, so Mars's newest entry raised every floor.

**Fix.** No frontier has passed the lowest member's watermark, so the bound is the latest clock plus the lowest member's lead.

That alone would be unsafe, since a copy may be older than its outpost's lead, and a bound that is too low covers a credit that is kept. So a member's last entry also tells its lead.
The closer rehearses under the lower bound, and keeps the old one if any kept entry has spent a credit beyond it. It can't rehearse a tail, so the bound includes every kept credit that a tail could have spent.

**Test.** `closing.TestWithNoSurvivorALeadBindsOnlyItsOutpost`, whose first case was the marked test. On real processes the tester's case shows before, and holds after.

**Cost.** One more rehearsal, where leads differ. Suppose that every member had a lead or a promise, and that no copy or kept entry shows one of them. New entries can then sort before some that [were final on the lost disks](K16.md).

## What is left

If every survivor has a lead, the restored outpost takes on the lowest, once. It may have raised its own lead unheard, and shown all that as final. With no survivor, a tail or a spent credit can spread a lead if two outposts have one.
Both cost only time, and no fix was tried. `closing.TestKnownIssueARestoredOutpostTakesOnItsSurvivorsLead` shows the first.
