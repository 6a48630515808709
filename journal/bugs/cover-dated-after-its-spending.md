# A cover was dated after the payment that spent it

A tester, a model, showed this on real processes. With a lead, `balance --as-of` was negative between the spending and the cover.

**Cause.** A cover took its date from its stamp, which lies just before the spending's stamp. With a lead that is well after the spending's date.

**Fix.** The rehearsal notes when the first entry that needs a cover was accepted, and the cover is dated no later. It goes to a stream whose clock had not passed that time, if one has room.
The stream that lost the credit is such a one, unless its clock was ahead of the spender's.

**Test.** `sim.TestACoverIsDatedBetweenTheFinalPeriodsAndItsSpending`, whose case with a lead failed before. The random restores check every cover's date.

**What is left.** With a lead, a kept credit can be accepted after a spending and still sort before it. If it makes up for the lost credit there is no cover, and the balance as of a time between the two is negative.
The final history never is. Covering by dates would bring in money whenever two clocks disagree.
