# An outpost that lost no disk lost payments, after spending a credit whose holders were lost

The manual admitted this, and a model that tested restores showed it on real processes. Mars spent a wage on an advice, and Earth and Luna were lost before the backlog had crossed. The restore stopped, and could only end by restoring Mars too, which dropped that payment and all its later ones. [The joint cut](known-j1-joint-cut.md) has the same cause.

## Cause

A closing had one way to keep balances from going negative: to cut a stream before its first overdraft. A survivor's stream can't be cut.

## Fix

Nothing is cut for lack of funds. The closer rehearses all that is kept, and each account that would be overdrawn gets a **cover**: a new kind of entry, which brings in the missing money and counts as a credit from elsewhere.

- **How much.** The account's deepest overdraft, counting only credits up to the stamp that its home could spend from. A later credit must not make up for the lost one, since the home would count that money twice. For an advice this gives what was spent of it.
- **Where.** At the start of a lost stream's new incarnation, below its floor. Room exists because the lost credit had it: above its stream's kept entries and every survivor's frontier, and before the payment.
- **When.** As late as it can be: just before the first overdraft, and not above the advice's stamp. That is at or after the lost credit, so the history up to that credit stays as lost outposts had shown it.
- **Who.** The closing only counts the covers. Each restored outpost holds all that the closer rehearsed, and makes its own. The others can't use the floor until they hold them. If their maker is lost first, the next closing finds the same overdrafts.

A last disk's tail that spent a lost credit gets a cover too, as it is made again. A kept payment to an account whose opening is lost is no longer cut either: that account is opened as unclaimed.

Covers show in statements and in `verify`. The alarm `covered` lasts until withdrawals with the memo "Settles a cover" add up to them.

## What was considered

Listing the covers in the closing is simpler. But a closing travels in every report and stays in the small state, and after a conjunction thousands of accounts may have spent ahead. Stamping covers just above the frontier would have moved entries that a lost outpost had shown as final before the credit existed. Covering the advice's whole total would have brought in money that nobody had spent.

## What the model found

An old copy of a restored outpost may still run, and spend a credit that a survivor made after its promise. The rehearsal leaves that credit out, so it seemed lost, and would have been covered although it exists. The cut at the first overdraft had hidden this. Now the closer covers only for entries that it held when it bid, and otherwise bids again. The weakened rule `BID_AGAIN` shows it, and `closing.TestTheLeadersNextMove` has the case. The second bid also guards against the fault that `NEEDS_COVER_FINAL` is for, so that weakened rule leaves out both.

## Tests

The Spin model has covers now, and no longer excuses a closing that can't end. Its weakened rules `COVER` and `KEEP_UNFUNDED` each break a property. Two more, which stamped a cover too early or after the advice, need three payments. Their searches had not ended after a quarter of an hour, and were dropped. So was the rule of answering as if an advice were final, which covers replace. It has one cover for each closing and no amounts, so the sums and the sharing among streams are tested only in Go.

`sim.TestOutpostsAreLostJustAfterAnAdviceWasSpent` and `sim.TestTwoRestoresCoverAPaymentWhoseCreditIsLost` had asserted the losses, and now assert that nothing is cut and that the covers are exact. `sim.TestCoversOutlastTheOutpostThatMakesThem` loses an outpost again at three points. The random restores no longer restore an outpost that has spent, or forgive a payment whose credit is lost. They reject a cover that exceeds the account's lost credits, or that follows the loss of one outpost alone. The checks were too loose at first, and [have been tightened](cover-tests-were-eased.md). `sim.TestRandomLossesOfEveryHolder` aims at covers: 141 of 320 runs had some.

## Cost

A closing with covers waits for format 4 everywhere, and takes another round trip if a lost outpost was the spender. The rehearsal now runs to the end of the survivors' streams too, and an outpost with covers runs it a second time. The ledger holds more money than was deposited until the operator settles. Summing an entry in Go has one more comparison ([costs](costs.md)).
