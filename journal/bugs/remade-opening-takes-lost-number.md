# A remade opening took the number of a lost account

A model that tested the operator's tools found this. A deposed leader had written Alice's opening. The other two gave that number to Bob, and died. After the restore Alice had it, and Bob's wage was paid to her.

## Cause

A remade entry got a new id, since the others may have given its old one out. The same holds for an account number that the ledger chose, and that was kept.

## Fix

While a tail is applied, the ledger lists the accounts that it numbers. If such an opening is remade, it gets a number from the new incarnation's range, and the tail's later entries move with it. The old number stays closed, so a payment to it is refused, and the operator can open it for whoever was told it. A number that was chosen by hand is kept.

## Tests

`sim.TestARemadeOpeningTakesNoNumberThatMayBeAnothers` failed without the fix. It also restores the same disk again.

## Cost

If the opening had been acknowledged, its holder has a new number, which a retry of its key gives. The disk can't tell the two cases apart.
