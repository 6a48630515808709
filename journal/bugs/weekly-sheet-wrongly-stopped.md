# A retry of one row stopped next week's sheet

A tester, a model that had not written the code, found this. A weekly sheet's one refused row was retried late in the week. The next week's run was told that another run had started to pay the same rows.

## Cause

Each resumed run reserved the whole sheet again, paid rows included, and gave it up only if every row was refused.

## Fix

[Each payment has its own reservation](j8-overlapping-sheets.md). Only unpaid rows take one, and each refused row gives its own up.

## Test

`payrun.TestARetryReservesOnlyWhatItPays` fails without the fix.

## Cost

One more key for each refused row.
