# An amount was paid that its cell showed as another

A tester, a model that had not written the code, found this. A conditional format showed 310,000 as `310.00`. Conditions in a format, and the built-in currency formats, hid cents.

## Cause

We listed the formats that are bad, and trusted the library's text for the rest. It ignores conditions and conditional formats, and lacks the built-in formats 5 to 8.

## Fix

`xlsx/formats.go` parses a format into known parts, and refuses any other. Each section that may apply, of the cell's format or of a rule over it, must be the
one that the library used. For an amount it may also be one that shows the same sum whole. A section's color is checked like a font's.
Reading the library showed two more of the kind: it drops the words around `General`, and ignores the format of a workbook's first style.

## Test

`sheet.TestOnlyPlainFormatsAreRead` fails without the fix.

We compared this release with 3c9c54b on 339 re-saved files of the example payroll, 117 of the account sheet, 71 of the contact plan, and 41 money formats
as written and as LibreOffice saves them. The only difference was the note that names the worksheet.

## What failed, and what is left

We first allowed bare letters, as in `R$ 0.00`. The library takes some for date codes, so they stay refused, as they were.

## Cost

A rare format that is harmless, such as a fraction, is refused.
