# One approval gave a second, fresh token

A model found this as a tester, on real processes, and another model fixed it. After a million more tokens, the outpost forgot the expired one, and the approved request was new again.

**Cause.** A keyed request's only trace was its token's record, and an approval trusts a key to act once.

**Fix.** Each keyed request for tokens is also recorded as a call, which is never forgotten. A repeat whose record is gone is `rejected`. A repeat whose record is there carries the first expiry, since its own command may be the one that forgets.
The call has no key. With one, a repeat would have needed no approval, and any of the admin folder's tokens could have fetched another's secret.

**Cost.** One key's record for each keyed call, and one more command for a bank's token. A token that an earlier release issued has no call, so a repeat of it is guarded only once it has been sent again. Its approval lasts 30 days at most.

**Test.** `service.TestARepeatGivesNoFreshTokenOnceTheFirstIsForgotten`.
