# A new bank got the former bank's answers

A model found this as a tester, on real processes, and another model fixed it. After a handover, the new bank's `batch-1` and `review-1` were `accepted` as replays, and paid or froze nothing. Its feed also showed the former bank's keys.

**Cause.** Keys belong to accounts, and a replay never asked who had made the first request.

**Fix.** The keys stay with the account, or a retry across a handover would pay twice. From format 8 on, a bank gets `key_reused` for an entry from before its account last changed banks, and its feed and books leave those keys out.
The handovers are worked out from the stream, so a restore can't part them from the names. A former refusal is still replayed, since it says truly that nothing was done. A look-up by key still gives the account's entry.

My first version also counted a renaming by format 7 as a handover. The stored replicas of that format have one, and their test showed a bank's own retries getting `key_reused`. Such a renaming is now still the same bank.

**Cost.** One search for each replayed row of a bank, and nothing for a new payment.

**Test.** `service.TestANewBankIsNotToldThatTheOldOnesRequestsAreItsOwn`.
