# The holder of a very busy account could not pay from the console

**Found by** a model that tested [the fix](n16-console-pays-again.md) that caused it, with 3 million entries in six days.

**Cause.** The search for like payments used up the token's share, and each new try began it again.

**Fix.** A payment's calls wait when they are told to, up to three times each, and go on from the same page.

**Test.** `console.TestAPaymentWaitsOutTheCostOfItsOwnSearch`.

**Cost.** Such a payment takes some seconds. A holder who is really past their share is told so a few seconds later.
