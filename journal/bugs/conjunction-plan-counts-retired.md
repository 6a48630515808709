# After any retirement, `conjunction plan` called every plan useless

**Found by** a tester, which was a model. For an outpost that relays nothing, the command said that nothing would be final anywhere, and advised planning the same blackout for the retired Ceres. An operator who believed it and declined would stop finality for the whole conjunction.

**Cause.** `contacts.CutOffBy` went over all slots, and a retired one has no links.

**Fix.** It goes over the outposts that have not retired, as does the command's list of who won't wait. The same mistake made `contacts show` wait for a retired outpost to confirm a plan, and let `contacts load --favor` name one, which it now refuses.

**Tests.** `contacts.TestNoBlackoutCutsOffAnOutpostThatHasRetired` and `cli.TestPlansLeaveARetiredOutpostOut`.

**Cost.** None.
