# The cells of an array formula were paid with stale values

A tester, a model that had not written the code, found this. In a workbook that calculates manually, a table that one formula spilled from a column that doesn't count paid 3,200.00 for 410.00.

## Cause

Only the first cell of such a range has the formula, so the others were taken for constants.

## Fix

Every cell of the range is as calculated as its formula, in whichever column that is. This also covers a formula that was saved with no result, whose rows seemed empty.

## Test

`sheet.TestSpilledCellsAreAsCalculatedAsTheirFormula` fails without the fix.

## Cost

Such a workbook must be saved with automatic calculation, since the library is not trusted with arrays.
