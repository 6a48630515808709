# Away from the payee's home, a waiting call slept through a release

**Found by** a tester, a model, who raced waits against polls on real processes. `GetPayment` and a feed both returned 18 s after a plain read had shown the payment.

**Cause.** There a release goes by the clock. The call waited for the account to change, and it doesn't.

**Fix.** Such a call also wakes at the next release time that it has passed over.

**Test.** `service.TestAWaitAwayFromThePayeesHomeEndsAtTheRelease`. In the tester's script the calls are now 0.0 and 0.1 s late.

**Cost.** An empty page of a feed away from home reads the account's dated payments once more.
