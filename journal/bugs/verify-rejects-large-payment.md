# `verify` called a large legal payment a broken history

**Found by** a model that tested the rules of money.

**Cause.** The checker held every amount to 2^57-1, which bounds only what one outpost deposits.

**Fix.** The bound applies to entries that have no payer. A payment is bounded by its payer's balance, which is checked anyway.

**Test.** `check.TestAPaymentMayExceedWhatOneOutpostDeposits`.

**Cost.** None.
