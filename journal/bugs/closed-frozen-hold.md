# One cent decided whether a frozen account's hold could be captured

A tester, a model that had not written the code, found this. A frozen account with a hold was closed. With nothing beside the hold, the capture was refused and nobody could unfreeze the account. With 0.01 more, the freeze was lifted and the capture paid.

## Cause

Forwarding wrote an `unfreeze` whenever there was money to pay on, and never froze the account again. A closed account took no request to unfreeze it.

## Fix

Forwarding passes a freeze and leaves it in place, so the capture is refused in both cases. A closed account can be unfrozen, to let a shop be paid. It still can't be frozen, since that would seem to stop the forwarding. Release the hold instead.

The first idea was to unfreeze, pay and freeze again. A restore can cut between those entries, and so undo a freeze that was confirmed long before.

The history's checker had the rule that a frozen account is never debited. It now allows just the payment to the account that the closing names. It also asks for a request behind every other `unfreeze` of a closed account than format 5's own.

## Test

`managing.TestAFreezeOutlastsAClosing` fails without the fix. `restoring.TestATailThatForwardsAFrozenAccountsMoneyIsMadeAgain` covers restores, and `check.TestOnlyForwardingPassesAFreeze` the checker.

## Cost

It begins once every outpost has reported format 6. The fifth release's `verify` reports such a payment as a debit of a frozen account, so auditors need the new program.
