# A wait was counted from a clock that was hours behind

**Found** by a tester (a model), on real processes. Mars lost power for six hours in a blackout, and then took a hold and a dated payment, each with a wait of four hours.
When the link returned, Earth released the payment after 16 minutes, and the hold had expired.

**Cause.** `ReleaseTime.From` added the wait to the committed reading, although that reading was in doubt. The deadline is in the entry, so nothing can move it when the clock jumps.

**Fix.** From format 6 on, a new request with a wait gets `clock_in_doubt` while the reading is in doubt. The answer records nothing, so the same key works later, and a retry of
an earlier request is still replayed. A single call gets it as `unavailable`, which every client sends again. A dated payment that gives a time needs no clock, and is taken as before.

Counting from the machines' wall clocks would have kept holds available. But the doubt means that nobody knows whether those are right. If they are years ahead, the payment would be locked for years, and it can't be taken back.

**Test.** `holding.TestNoWaitIsCountedFromAClockInDoubt` failed before, for a hold, a dated payment, a batch's row and an atomic batch.

**Cost.** An outpost whose clock is in doubt places no holds until it hears another outpost or an operator runs `meridian clock accept`. The `clock` alarm says so. Each payment has one more comparison ([times](costs-of-format-6.md)).
