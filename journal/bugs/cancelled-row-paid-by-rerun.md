# A sheet moved on to keys that it should not have used

This is the account of five bugs with one cause. Testers, which were models, found each on real processes.

| Bug | How it showed |
|---|---|
| This one | A clerk cancelled a row's key, and a plain rerun paid the row under its next key |
| [sheet-pays-cancelled-key](sheet-pays-cancelled-key.md) | The sheet of `backup compare` did the same to a key that a till had cancelled |
| [sheet-pays-behind-refused-key](sheet-pays-behind-refused-key.md) | That sheet's refusal used a sender's key up, and its retry paid under another. The sender was told `refused` |
| [retried-row-paid-twice-after-compare](retried-row-paid-twice-after-compare.md) | That sheet paid a row's second attempt. The restore had forgotten the first, so the row's own run paid that too |
| [refused-row-cannot-change-payer](refused-row-cannot-change-payer.md) | A row that was refused with `account_closed` or `daily_limit` could not move to another payer |

## Cause

A row has a chain of keys, and no one rule said when it may move along it. A run took any refusal with other fields for an edit, and a cancellation has no fields. It stopped at the first unused key.
It treated a sender's key as the first of a chain of its own. And it knew that a key was dead by a list of four reasons, which format 5 had outgrown.

## The rule

A retried or edited row moves on from any recorded refusal, and any row from the run's own marker. No row is sent past a `CancelPayment`, or away from a key that its sender holds. Look-ups go past holes.

- **Cancellations.** A key that has a refusal records nothing when it is cancelled, so `--retry-refused` would still have paid a recalled row. `CancelPayment` of a UUID now cancels a second key in the same command,
  which stands for the whole chain. That needs no new format, and also covers a cancelled key beyond a hole of any width.
- **A sender's key** goes as an atomic batch of one row, whose refusal leaves the key unused. The run doesn't use it up to free a reservation either.
- **Holes.** `backup compare` reads from the old copy which attempt a key was, and writes that in the cell. The sheet then looks all earlier attempts up, uses them up, and records the reference.
  So the sheet and the row's own run pay once between them, in either order or at once.
  For keys that are sent by hand, a run at a restored outpost also looks past 8 unused keys.

## Wrong guesses

- A fixed look-ahead alone. A script that retries every ten minutes makes chains of hundreds, and it misses the other order, in which the run pays first.
- Taking every UUID's neighbours for its chain. A client that counts its UUIDs up would have had honest payments called conflicts.
- Atomic batches of many rows, to keep the speed. Their entries are marked as one batch, so a second restore's sheet would leave them all out.

## The same mistakes elsewhere

- A dry run copied the ledger's refusals without leaving outposts, and passed a row that then got `payee_closed`. It now warns.
- A run took no note of a dated batch whose answer was lost, and so reported its own payments as `replayed`.
- [Sheets of accounts](open-file-calls-opened-rows-refused.md).

## Tests

Each of these in `payrun` failed on the fifth release's code: `TestNoRowIsSentPastACancellation`, `TestARowIsPaidOnlyUnderItsSendersKey`, `TestALookUpGoesPastForgottenRefusals`, `TestARowLeavesAPayerWhateverRefusedIt`,
`TestADryRunWarnsOfAPayeeWhoseOutpostIsLeaving` and `TestADatedRowWhoseAnswerWasLostIsTheRunsOwn`. `TestARunAndItsLostRowsPayOnceBetweenThem` fails there because that release can't read the cell.
`cli.TestASheetOfLostPaymentsKnowsRenamedAccountsAndRetriedRows` restores real processes after 11 refusals.

## Cost

- A sheet with `original_key` takes a call and two more key records for each row. It sends 32 at once, so if a payer's money runs out, it may not be the last rows that are refused.
- At an outpost that has ever been restored, an unpaid row takes 10 look-ups in place of one.
- Cancelling a UUID stores two records.

## What is left

The look-ahead of 8 keys has since been [replaced by a search](key-beyond-a-wide-hole.md).
A refused key that the fifth release cancelled has no record of that.
