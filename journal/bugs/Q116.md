# An account's feed gave a request's expiry before the request

**Found by** seed 29500011 of `sim.TestRandomSchemeRestores`. The checker and the API's reference were then changed to allow it. A model wrote this, and the fix. It also covers Q29.

**Cause.** The cursor had one number for each stream's pending entries. Giving an entry from beyond a gap moved that number past the gap, so the entries in the gap came only once they were final. A dark third outpost puts that off, while the expiry needs only the two homes.

**Fix.** From format 8 the cursor notes each range between two of the account's entries that had a gap in it. The feed reads a range once no gap precedes it, and gives expiries only after that. Dated credits are left to the code that gives releases.
The checker's excuse and the reference's sentence are gone.

| Other option | Why not |
|---|---|
| Hold each expiry until its request is final | Any dark outpost would delay every expiry |
| Give nothing from beyond a gap | After a blackout, new payments would wait hours for the backlog |
| Read any part of a range as it arrives | That splits ranges, so the cursor would have no bound |

**Tests.** `holding.TestARequestThatWasOvertakenComesBeforeItsExpiry` and `holding.TestEveryPendingEntryComesOnceThroughMoreGapsThanACursorHolds` fail without the fix.
`sim.TestRandomReads` no longer excuses an overtaken entry, unless it is a dated credit.
Seed 29500011 passes with the strict checker, but the product has changed since, so that need not be the same run. Expiries were not tried through faults on real processes.

**Cost.** A cursor grows by a few bytes for each range. With 512 ranges, entries beyond a gap wait until one has filled, as they do in a bank's feed with 32. Not timed.

**What is left.** An outpost in format 7 keeps the old order, since 46dfa334 would refuse the cursor. A cursor that passed a gap in format 7 has no note of it.
Late details can still come twice once a cursor is owed more than 4,096 ranges. That part of Q29 was not worked on.

A tester, also a model, then ran it on real processes: a lossy, narrow link after a blackout, a dark third outpost and a failover. 821 of 1,326 entries were overtaken. Each came once as pending and once as final, and each of 16 expiries once, after its request.
