# The checker refused a lost credit on an advice beside a credit that had arrived

`TestRandomCoversWithCreditOnArrival/2` failed `spendable` at 6cf6dc3d. A model traced it on that commit. The ledger was right, and the checker was wrong.

## What happened

Earth-2 had chosen credit on arrival, and was behind on Luna's stream. One of its accounts had these credits beyond the final history:

| Credits | Amount | Why they could be spent |
|---|---|---|
| Three from Luna | 568 | An advice counted them (R15). Its total was 1,988, and the final credits were 1,420 |
| One from Earth-1, after the advice's stamp | 488 | It had arrived (R21) |

The account spent the 488, and 529 of the 568. Luna and Earth-1 were lost together, and Luna's three credits with them. The restore withdrew the other 39, and covered exactly 529.
R21 lets an account spend each credit that is final, advised or has arrived, and [K8](K8.md) is the limit that ends in a cover. So no promise was broken.

The first guesses were the smaller rows for advised credits, and the advice horizon. Neither had a part in it.

## Cause

The checker tried two excuses for a debit, one at a time: the lost credits that an advice may have counted, or the credits that had arrived. This debit needed both.

## Fix

There is one sum: what was final, advised or had arrived, and the lost credits if there was an advice. Adding the two would let an account spend both a lost credit and its cover, once that had arrived.
So a cover or a remade credit that had arrived is taken off the lost credits.

`check.TestALostCreditOnAnAdviceAddsToCreditsThatHaveArrived` has the correct run, which failed before. It also has four runs that spend too much, and each is caught to the unit.
