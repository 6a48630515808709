# A damaged workbook was paid

A tester, a model that had not written the code, found this. Of 600 single flipped bits, 5 changed a payee or an amount, and the run exited with 0.

## Cause

Excelize drops the error with which `archive/zip` reports a wrong checksum.

## Fix

Every part is read through `archive/zip` first, within the limit on size.

## Test

`sheet.TestAWorkbookThatFailsItsChecksumIsRefused` fails without the fix.

## Cost

The workbook is unpacked twice.
