# A restore could make a real account an `unknown_payee`

**Found by** the models that wrote the two guards below, who listed it as their cost. Another model fixed both in format 7. No money moved wrongly, and a new key paid.

## During a restore

**Cause.** An outpost that had promised a ballot refused a payee whose opening the closing might cut (`recovery.State.MayCut`). It can't know yet whether the opening is kept, and a payment to a lost account would have no payee.
The refusal was recorded under the key, like any other, so a retry after the restore got it again.

**Fix.** The request is put off with `payee_in_doubt`, by the rule that a clock in doubt already had (`paying/doubts.go`). Its key stays unused.
The same goes for an account that is unknown here, since the restored outpost's vault may have its opening. A mistyped number is therefore refused only after the restore.

| We also weighed | Why not |
|---|---|
| Turn the request away before the log | It races with the promise, and adds a look-up to every payment |
| Turn the whole batch away | One new account would stop a payroll for as long as the restore waits, which can be a conjunction. A sheet now goes on to its later batches too |

The Go client gathers single payments into batches, and called such a row `invalid`, which says not to retry. It now sends that payment again alone. The other two clients send no batches of their own, and retry any `unavailable`.

**Tests.** `paying.TestARequestWaitsForTheRestoreThatDecidesOnItsPayee` failed before, and `sim.TestAPaymentToAKeptAccountCanBeSentAgainAfterTheRestore` was the known issue's.
The checker now fails an `unknown_payee` for an account that the same life had paid, and whose opening was never lost. Without the fix, 2 of the first 40 seeds of `TestRandomRestores` broke that rule.

## After a joint restore from a last disk

**Cause.** A hold that is made again from a last disk [must not pay the new holder of a lost number](fast-clock-hides-reused-number.md). The ledger found such holds by counting as many entries as the closing allowed to be made again.
If fewer were made, the first new holds and closings fell within that count.

**Fix.** The outpost records its first new id as it settles the tail (`TailState.FirstNew`).

**Wrong guess.** We first recorded the stream's length, which lacks the entries that were made in the same command. A hold that was made again then paid the stranger. The test caught that, because it has a real tail.

**Test.** `holding.TestOnlyAHoldThatIsMadeAgainIsKeptFromTheNewHolderOfALostNumber` failed before.

## What is left

Only the payer's outpost has that record, so reads still count by the closing. A new account's statement and feed leave out such a hold or closing, though they show the payment that follows from it.
A fix needs a mark in the stream, which is a new kind of entry data. The test is `holding.TestKnownIssueAReadTakesANewHoldForOneOfALastDisk`.

The record is also missing if a later restore used a copy from before it. The capture is then refused as before, and the money stays with the payer (`holding.TestKnownIssueAnOlderCopyTakesANewHoldForOneOfALastDisk`).
A reviewing model looked for a sign in the stream as it is. The entries are made again in one command, so a gap in the stamps ends them, but nothing shows that none was made. So this too needs the mark.

A tail that was settled in format 6 has no record either. That model had the upgrade record the stream's end, which mends every later hold (`holding.TestTheUpgradeEndsTheEntriesThatMayBeFromALastDisk` failed before).
Holds from before the upgrade stay as they were (`holding.TestLimitAHoldFromFormat6PassesForOneOfALastDisk`).
