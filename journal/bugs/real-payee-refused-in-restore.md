# A restore can make a real account an `unknown_payee`

Still open. **Found by** the models that wrote the two guards below, who listed it as their cost. No money moves wrongly, and a new key pays.

## During a restore

**Cause.** An outpost that has promised a ballot refuses a payee whose opening the closing may cut (`recovery.State.MayCut`). It can't know yet whether the opening is kept, and a payment to a lost account would have no payee.
The refusal is recorded under the key, like any other, so a retry after the restore gets it again.

**Why it is not fixed.** The right answer is an error that leaves the key unused. That changes what a logged batch does, so it needs a new format.
Turning the request away before the log would leave a race with the promise, and would add a look-up to every payment. Neither was coded.

**Test.** `sim.TestKnownIssueAKeptAccountIsAnUnknownPayeeDuringARestore`.

## After a joint restore from a last disk

**Cause.** A hold that is made again from a last disk [must not pay the new holder of a lost number](fast-clock-hides-reused-number.md). The ledger finds such holds by counting as many entries as the closing allowed to be made again.
If fewer were made, the first new holds and closings fall within that count. Their payee is refused if it was opened after the same restore.

**Why it is not fixed.** Another count changes the answer to a logged capture, so it needs a new format too. It was not coded.

**Test.** `holding.TestKnownIssueANewHoldIsTakenForOneOfALastDisk`.
