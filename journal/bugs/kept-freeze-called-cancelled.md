# A freeze that a restore had kept was refused as cancelled

**Found by** a model that tested cancellations around restores, on real processes.

**How it showed.** A restore kept a freeze and lost its key. Cancelling the key answered `unknown`. The freeze's retry was then refused as `cancelled`, although that request had frozen the account. Other kinds of request got `possible_duplicate`.

**Cause.** A freeze matches no guard while its account is frozen, since it does no harm to accept it again. That exception also applied where the other answer was a recorded refusal.

**Fix.** From format 6, a freeze is compared with the guards before its key's refusal is replayed. A freeze under a new key is still accepted.

**Test.** `keying.TestAFreezeThatWasKeptIsNotRefusedOnceItsKeyIsCancelled` fails without the fix, and checks that format 5 answers as it did. The case holds on real processes.

**Cost.** One look-up for such a retry.
