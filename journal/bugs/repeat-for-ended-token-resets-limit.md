# A repeated request for a bank's token put its old limit back

A tester, a model, suspected this from the code, and another model showed it on real processes. A bank was founded with a key, and its limit was later cut to 0.
After `keys rotate --now`, or after a restore, repeating the first command let the bank deposit again. It would also have set old unused numbers, or redrawn a bank that had grown.

**Cause.** A repeat was known only by its token's id. That id changes on purpose once every token has ended, so that an ended token is never signed again.

**Fix.** A keyed bank's token is recorded under a call that depends on the request alone. A repeat that finds this call gets a new token for the bank as it now is.
It is `rejected` if the bank has other accounts by then, or if a restore has put its limit in doubt.

**Tests.** `service.TestARepeatForAnEndedBankTokenSetsNothingAgain` fails without the fix. `cli.TestRestoreGivesABankNoEarlierLimitAndNoLostNumber` has the restore.

**Cost.** After a restore, the command that gives a bank its limit again needs a new key. The format is unchanged.

**What is left.** A restore whose copy lacks the first request can't know the repeat, and takes it as the operator's word on the limit. So does a restore after a request that the fifth release carried out.
