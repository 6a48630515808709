# A comma in a memo shifted the amount

A tester, a model that had not written the code, found this. `Invoices 12, 13,1310.00,` paid 13.00.

## Cause

Surplus cells passed if they were empty, and the check for a split amount stopped at three digits.

## Fix

If unquoted text stands between the accounts and the amount, a row is refused when another reading has an amount too: any later one if the row's length is not the
header's, or else the next one after a whole number.

A tester, a model, later suspected `Invoices 12, 13, and 14,1310.00` with two cells left out, and it did pay 13.00. A whole number with a space before it, where the cell before has none, now has every later cell count too.
The first version asked only for the space, and refused ordinary files with one after every comma. In those, and with no spaces at all, such a row reads as an ordinary one does.

## Test

`sheet.TestAMemosCommaDoesNotShiftTheAmount` and `TestCommasThatFillTheRowDoNotShiftTheAmount` fail without the fix.

## What failed, and what is left

`Fees 1.50, 2.50,1310.00` with the last cell left out has the header's length and an amount with decimals. That is the very shape of any saved file with a number after its amount, so it is read as one.

## Cost

A whole amount between text and another number needs its decimals.
