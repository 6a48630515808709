# A spent credit behind an opening on a last disk was covered and also made again

**Found by** a model that tested [the fix](cover-for-a-remade-credit.md) for covers and tails, on real processes. The payee had a wage twice.

**Cause.** The rehearsal of a tail stopped at the opening of an account that another outpost had paid, so the wage behind it got a cover. But that account's number had been
chosen by the ledger. The restore later opened it under a new one, and went on to the wage.

**Fix.** The rehearsal gives such an opening a stand-in number that nobody has paid, and goes on as the restore does.

**Wrong guess.** My first test restored the other payer from a backup. That held the wage too, so nothing was lost and the test passed without the fix.

**Test.** `sim.TestASpentCreditBehindTheOpeningOfAPaidAccountIsNotCovered`.

**Cost.** None.
