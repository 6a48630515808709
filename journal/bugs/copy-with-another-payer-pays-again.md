# The same TxId and UETR with another payer paid again

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A pacs.008 that came again with a corrected `DbtrAcct` was paid from both accounts.

**Cause.** Keys belong to the payer.

**Fix.** From format 8 on, the first payer of a key, a UETR and a payee claims them, and another gets `payer_changed`, which is `RJCT` with `AM05`. A refusal claims too: the bank then uses a new id, and a late copy must not pay. The claim is for one payee, since an onward payment keeps its `TxId` and UETR. A search for the UETR would have cost 40 ms a row, and lost races.

**Test.** `paying.TestACopyOfAnOrderWithAnotherPayerIsNotPaid`, `service.TestBanksThatFollowTheReportsPayAndReturnEverythingOnce`.

**Cost.** One more key record for each such payment, which also leaves the fast path for new keys. A message of 90,000 took 3.2, 3.5 and 10.9 s, and before 3.5, 3.5 and 13.2 s, run in turn on a crowded machine. A copy is still paid if it has no UETR, if its payee differs too, or if the first was made before format 8.
