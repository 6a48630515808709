# A bank is its name

Written by a model.

## The problem

A bank was its ranges in tokens and limits, an ID in keys, and a name in the stream. `token issue` guessed from overlaps whether to found, grow, rename or replace one, and a restore parted the three. Testers found five wrong answers in that.

## The rule

A request says that this name has exactly these accounts here. `banking.State.Plan` works out from the stream alone who loses what. The service refuses a plan that a token contradicts, and the ledger carries out the same plan.

| Question | Options | Choice |
|---|---|---|
| What becomes of the rest of a bank that loses some accounts? | It goes to no bank, as before, or it stays | It stays. Nobody asked to take it away, and payments in the meantime are settled for good. An unnamed bank's rest is freed, since no request can name it |
| Does its record stay too? | Drop it, or keep a remnant | A remnant. Without one, an operator's automatic numbers would fall among the bank's, and the bank's next token would get a new ID, so that a retried opening would open twice |
| A name, with accounts that leave out all that it has | Move the bank, or refuse | Refuse. The operator probably means to add a range |
| No name, and part of a named bank | Make an unnamed bank, as before, or refuse | Refuse |
| A renaming | The same ID, as before, or a new one | A new one. Nothing tells a renaming from a handover of every account |

## Costs

A handover waits for format 8. A renaming needs `--deposit-limit`. Payments do no more work.
