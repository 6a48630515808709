# A return that was meant for a refund took another holder's money

**Found by:** a model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A refund and a stranger's payment had one reference, and the payment went back.

**Cause.** The search left refunds out, since they can't be returned. My first version still did, though only between the two named accounts.

**Fix.** A refund counts as a match. If it is the only one, the ledger refuses it.

**Test.** `clearing.TestARefundWithTheReferenceIsATwinToo`. Its script holds as it is, and so does a copy that names both accounts.

**Cost.** A payment needs its id if its payer has also refunded or returned something to that payee under the same reference.
