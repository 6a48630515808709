# Away from the payee's home, a feed with `since` gave earlier releases

**Found by** a tester, a model, on real processes. Mars went dark and released a final payment from Earth. Earth's feed of the payee gave it by Earth's clock, and a feed that started minutes later gave it again.

**Cause.** Away from home a release goes by the clock, but a feed's start went only by the home's release entries, which had not arrived.

**Fix.** A credit is left out if it was both due and final here before `since`. Going by its date alone would lose one that became final later, which the earlier feed could not give either.
Nothing said when an entry had become final, so format 6 keeps a timeline of that, like the one of spendable credits. That one would not do, since advices run ahead of finality.

**Test.** `query.TestFeedsAwayFromHomeShareOutTheReleasesAroundAStart` failed before. The tester's script holds.

**Cost.** A new part in snapshots and digests, of at most 640 KiB. Its times are up to a minute late, which [a later fix](feed-since-repeats-overdue-credit.md) made up for. A credit that became final in format 5 can still come in both feeds.
