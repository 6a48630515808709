# A payment that a restore had kept was called cancelled

**Found by** a model that checked a record of requests amid restores, on real processes.

**How it showed.** A restore kept a payment and lost its key. The key was sent again with another memo, or with `allow_duplicate`, and was refused, because the first payment had taken the money. Cancelling it then answered `cancelled`.

**Cause.** `Cancel` asked only whether the key's refused request had been paid. The key may have paid another request.

**Fix.** From format 6, a key with a refusal follows the rule for any other: its cancellation is `unknown` if a request of that account has lost its key.

**Test.** `keying.TestALostKeyIsNotCalledCancelledForALaterRefusal`.

**Cost.** At such an account, a key that was refused before the restore is `unknown` too. Another branch may have paid under it.
