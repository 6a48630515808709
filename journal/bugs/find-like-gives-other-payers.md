# A search with `like` gave other payers' payments

**Found by** a tester, a model, on real processes. A search for a payment from mars:2 to itself gave one from mars:1.

**Cause.** The search walked all the payer's entries, credits included, and compared only a digest of the payee and the amount.

**Fix.** It compares the payer, the payee and the amount themselves, so digests that collide can't mislead it either.

**Test.** `service.TestASearchLikeAPaymentFindsOnlyThatPayers`. The tester's script holds.

**Cost.** None.
