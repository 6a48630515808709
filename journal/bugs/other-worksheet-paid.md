# March's worksheet was paid in place of April's

A tester, a model that had not written the code, found this. Two of April's headings were worded differently, and nothing said which worksheet was read.

## Cause

Another worksheet counted only if its data began in row 1, or it lacked exactly one heading.

## Fix

It now counts if any row has the table's accounts and a number. With several visible worksheets, a note names the one that is paid.

## Test

`sheet.TestNoWorksheetOfPaymentsIsPassedOver` fails without the fix.

## Cost

The other visible worksheets are read through, unless `--worksheet` is given.
