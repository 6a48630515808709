# The banks' checks excused more than they had to

**Found by** a model, in a review of changed tests. Another wrote this. The product was not changed, since the stricter checks found nothing.

| It let through | Now |
|---|---|
| A payment from a closed account to its heir, or a capture that both sides ask for, with no key in the bank's feed | The checker is told which entry answered each of the bank's requests. That entry must have its key. `check.TestOnlyAPaymentThatItsBankDidNotSendMayLackAKey` |
| `account_closed` for a freeze, once anyone had asked for a closure | The history must close that account |
| Any freeze, in worlds with returns and restores | An account has no more freezes than were sent. An id that answered a freeze names that freeze, unless a restore dropped it |

**What is left.** The closure is not required to come before the refusal. In worlds with restores, nothing checks that a freeze was lost only where it had to be, or that a feed has keys.
The last two rows were run only on correct histories, with no fault planted.
A reviewer, also a model, then sent each freeze twice in `sim.TestRandomSchemeRestores`, and the count of freezes caught that.
