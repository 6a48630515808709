# A return that had been made was rejected once its bank had paid under the same reference

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The search found the bank's own debit, the look-up of that payee's key was forbidden, and that became `RJCT`.

**Cause.** The key was looked up after the search, under every account that it found.

**Fix.** The key is looked up first, under the payee that the message names. A failed call is never `RJCT`.

**Test.** `clearing.TestAReturnKeepsItsAnswerWhateverASearchWouldFind`, `service.TestBanksThatFollowTheReportsPayAndReturnEverythingOnce`. Its script sent a return with no accounts, so a copy that names both was run.

**Cost.** None.
