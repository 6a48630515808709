# Rows with uncalculated formulas were left out as spare

A tester, a model that had not written the code, found this. Two wages came from `IFERROR(VLOOKUP(..., OFFSET(...)), "")` with no saved result. The run paid one other row and exited with 0.

## Cause

The library lacks `OFFSET`, and `IFERROR` turned its failure into an empty text that we trusted. The same could confirm a stale result.

## Fix

The library is asked only if every formula and defined name of the workbook uses listed functions, and no table, array or other workbook. A row with a reference and an uncalculated formula is never spare.

## Test

`sheet.TestOnlyPlainFormulasAreCalculated` fails without the fix.

## What failed, and what is left

Looking only at the cell's own formula would miss a helper column or a name.

## Cost

A workbook with other functions must be calculated automatically and saved by a spreadsheet. One that was is read as before.
