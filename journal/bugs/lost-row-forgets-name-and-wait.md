# A lost payment that was paid again no longer matched its request

**Found by** models that tested restores and the clients.

**How it showed.** The sheet of `backup compare` paid a lost request under its key. If that request had a `payee_name` or a wait, its sender's retry got `key_reused`.
A row whose wait was over by then stopped its own run.

**Cause.** A key records a fingerprint of its request. An entry has neither the name nor the wait, so the sheet sent another request, and the key recorded that one.

**Fix.** The old copy still has the first fingerprint. The key's cell now carries its XOR with the row's, and the ledger applies that mask as it reads the command. So the key records just what it had before the restore.
A mask, unlike the fingerprint itself, fits only the row as it was written: if a clerk changes the amount, the sender is not told that its own request was paid.
Only operators and gateways may send one. A holder could otherwise pay a cent under a key that a gateway is about to use, and have it pass for the whole order.

**Wrong guesses.** Taking the name from the old copy's account fails when the sender spelled it in another case. Ignoring names and waits at a restored outpost would replay a request that really differs.

**The same mistake elsewhere.** `backup compare` told a row's key from its batch's by the row's plain fingerprint, so a second restore would have left masked rows out. It now knows the batch's fingerprint too.

**Tests.** `keying.TestARetryWithAPayeeNameReplaysItsRowInTheSheet` and `payrun.TestAWaitIsTheSameThoughItWasOverBeforeItsLostRowWasPaid` were the marked tests, and now send the mask.
On real processes, `cli.TestASheetOfLostPaymentsLeavesAnAtomicBatchToItsSender` used to expect `key_reused`, and `cli.TestARunKnowsItsRowsThatWerePaidAgainAfterARestore` has the waits.

**Cost.** One field of a batch, and one flag in format 6. A sheet that is written or paid before the outpost is in format 6 behaves as before.

## Holders and banks

Their masks were ignored, so the sender's retry still got `key_reused`.

**Fix,** by a model. A mask can't be checked when it comes, since nobody has the name that it stands for. It can be checked when the retry comes, which has the name.
From format 7 such a key records the row's own fingerprint, and an annex has the masked one. A request that matches the annex replays the row only if it has the row's payee, amount and memo, and asks for no earlier release.
So neither a cent nor a payment dated years ahead passes for an order. The annex is read only on the way to `key_reused`.

**Tests.** `payrun.TestALostRowMatchesItsRequestWhoeverPaysIt` was the marked test. `keying.TestAHoldersMaskCountsOnlyForARowThatPaysTheWholeRequest` has the forged masks.

**What is left.** A look-up shows the row's own fingerprint. So if a second restore loses the row that a holder paid again, the next sheet has no mask, and the retry gets `key_reused`. Nothing is paid twice.
Carrying the claim into that sheet would be wrong: an operator who paid it would turn an unchecked claim into a believed one.
A reviewer, also a model, weighed making every mask a claim. A run that is repeated tells a lost row with a wait from an edited one by the look-up's fingerprint, so operators' sheets would then lose that.
The fix needs a way for an operator's batch to say that its mask is only a claim, which is a new field of the API. It was not built. `keying.TestKnownIssueARowThatIsLostAgainLosesAHoldersMask` shows the bug.
