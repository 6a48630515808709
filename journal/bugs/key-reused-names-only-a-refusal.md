# An edited batch was told that its key had moved no money, when it had

**Found by** a tester, a model, 20 times in random runs on real processes. A paid atomic batch was sent again with another payer, who had once had a payment refused under the same key.
`key_reused` gave that refusal as the first answer, and said to send the batch with a new key. That pays it twice.

**Cause.** A batch's key has a place under each payer, and the answer described the first that was taken.

**Fix.** From format 4 on, if that one names no payment, the others are searched for one.

**Test.** `ledger.TestAnEditedBatchNamesWhatItsKeyHasPaidBeforeWhatItWasRefused`, whose three cases failed before.

**Cost.** A look-up for each payer, only for a batch that gets `key_reused`. A token that can't pay from every account still can't see a payment by a payer that it has left out.
