# A deposit that a restore had kept was called cancelled

**Found by** a model that reviewed the design, and showed it on real processes.

**How it showed.** A restore kept a deposit and lost its key. Cancelling that key answered "has not paid, and never will", while the money stayed in the account.

**Cause.** `mayHaveLostKey` had its own copy of the rule for whose key makes an entry, and forgot that a deposit's key is its payee's.

**Fix.** It asks `request.Origins` and `Request.Scope`, as the guards do. This changes a command's answer, so it begins in format 6.

**Test.** `keying.TestTheKeyOfADepositThatWasKeptIsNotCalledCancelled` failed without the fix.

**Cost.** Every cancellation for such an account now answers `unknown`, as it does for an account that lost a payment's key.
