# A cell that showed #### or that a table's style hid was paid

The manual admitted this, and a tester, a model, repeated it. Both passed a dry run.

## Cause

Neither a column's width nor a table's style was read.

## Fix

A number's width is estimated from its text and font size, and compared with its column's. A table's style is checked like a conditional format, under the cell's own
color and fill. That covers a workbook's own styles, and the built-in ones that are dark.

## Test

`sheet.TestANumberMustFitItsColumn` and `TestATablesStyleMayHideACell` fail without the fix.

## What failed, and what is left

We first checked every column. That refused an ordinary file that a program wrote, with 12,500,000.00 and no widths at all. A spreadsheet widens a column for a number
that is typed in, so a constant in a column with no set width is still read, although it may show as `####` when the file is opened. A formula's result there is checked.

The estimate knows no fonts and allows most of a digit, so a number that only just overflows can pass. The dark styles are from our knowledge of Excel, which we could not run.

## Cost

Nothing.
