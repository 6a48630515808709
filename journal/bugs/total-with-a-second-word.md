# A total labelled "Total March" was paid like a wage

A tester, a model that had not written the code, found this. With the accounts filled down into it, the sheet was paid twice over. With `#REF!` or 0.00 it was left out as spare.

## Cause

Two of the three checks knew only the bare label.

## Fix

A row with accounts is refused if a cell has the word and its amount is the sum of the rows above, of those since the last total, or, in the first row, of all the others.
A labelled row with anything in its amount is never spare.

## Test

`sheet.TestATotalIsCheckedWhateverItsLabel` fails without the fix.

## What failed, and what is left

The word alone would refuse a supplier called Total. So a filled-down total that has a second word and is also wrong is still taken for a payment.

## Cost

A payment that has the word and, by chance, such a sum must be reworded or moved.
