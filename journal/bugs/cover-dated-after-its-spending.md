# A cover was dated after the payment that spent it

A tester, a model, showed this on real processes. With a lead, `balance --as-of` was negative between the spending and the cover.

**Cause.** A cover took its date from its stamp, which lies just before the spending's stamp. With a lead that is well after the spending's date.

**Fix.** The rehearsal notes when the first entry that needs a cover was accepted, and the cover is dated no later. It goes to a stream whose clock had not passed that time, if one has room.
The stream that lost the credit is such a one, unless its clock was ahead of the spender's.

**Test.** `sim.TestACoverIsDatedBetweenTheFinalPeriodsAndItsSpending`, whose case with a lead failed before. The random restores check every cover's date.

## Still open

With a lead, a kept credit can be accepted after a spending and still sort before it. If it makes up for the lost credit there is no cover, and the balance as of a time between the two is negative.
The final history never is. `sim.TestKnownIssueABalanceByDateIsNegativeBetweenASpendingAndALaterCredit` shows it.

[An attempt](cover-dated-after-its-spending.attempt.patch) has the rehearsal count a credit from elsewhere only from its date on. That test then holds. It was not kept, because it makes a restore depend on clocks.
A neighbour's reading pulls a clock forward, so a spending is nearly always dated after its credit. But nothing in the ledger enforces that, and a tail that is made in place may be dated later than it was.
One such pair, at an account with no slack, would look like a lost credit. If it is recent, the restore brings in money that nobody lost. If it is old, a restore from peers, which rehearses from the genesis, finds no room for the cover and stops for good.
That is by reading: one attempt to make such a pair in the simulator failed. Either is far worse than a figure that truly shows an account spending what it turned out not to have.

We took the attempt up again, to apply it to recent credits only. It passed 150 random restores, and a second try at such a pair, with a clock that leapt behind a relay, made none. It fails on memory.
The rehearsal goes by stamps, so it must hold each credit until a debit with a later date comes. An outpost under a promise stamps all its debits after two weeks of other outposts' credits, and dates them among those.
Rehearsing 500,000 such credits allocated 155 MiB, where it takes 3 without the attempt. Each is held at 48 bytes, so a restore in a conjunction could not end within a replica's memory. Only a second rehearsal, in order of dates, would avoid that, and it was not built.

**Later.** The case that is called open above was ended in format 5: see [room for covers](../room-for-covers.md).
