# A CSV row with too few cells was paid

A tester, a model that had not written the code, found this. A file that was cut short paid 12.00 for 1250.00, and `earth:1` for `earth:12`. A row that left its memo out paid the hours.

## Cause

Missing cells were taken as empty ones at the row's end.

## Fix

A last row with no line end is refused if it is shorter than the header and unlike the row before, or ends in an amount without the cents that all others have.
A short row is refused if a cell from which its amount may have moved also reads as one.

## Test

`sheet.TestARowThatLacksCellsIsPaidOnlyIfItReadsOneWay` fails without the fix.

## What failed, and what is left

Refusing every short row, or every file with no last line end, would refuse what people type and what programs export. So a file that is cut at a row's end, or in a
last cell that still reads well, can't be told from a whole one. The guide says that a total above the rows catches it.

## Cost

The first version refused every typed file whose last row left its memo out and had no line end, and a line end was added to the case "typed by hand" of `TestEveryWayOfSavingGivesTheSamePayments`.
Such a row is now read if it ends in an amount that has its cents, between commas. [Any other](typed-file-cut-in-amount-paid.md) needs the line end.

A tester, a model, later suspected short rows with `1.250` or `$291.00`. They did pay the hours, since only a valid amount counted as the other reading. Now any number does, with or without a currency.
