# References that became dates in another language were paid twice

A tester, a model that had not written the code, found this. `2027-01` came back as `Jan 27` or `mar-27`, and `3-1` as `03-janv` or `3月1日`. Each was paid under a new key.

## Cause

Only English months with a capital were known, and only with a hyphen before the year.

## Fix

A short name of a month in any of some twenty languages and any letter case is refused beside a day or a year of two digits. So are the forms with Roman numerals, `月` and `월`.

## Test

`sheet.TestAReferenceThatBecameADateIsRefusedInAnyLanguage` fails without the fix. It takes seven languages' names from the workbook library, which showed that three Russian ones were missing.
The other names are from memory: no spreadsheet in those languages was at hand.

## What failed, and what is left

Refusing `2027-01` when it is first paid would need no list, but would refuse a common way to number invoices. Refusing any short word before two digits would refuse `emp-27`.
Other forms and languages are [caught by the run's record](long-date-reference-paid-twice.md).

## Cost

References such as `mar-27`, `set-01` and `gen-12` are refused. `TestMangledReferencesAreRefused` used to require that `mar-27` is read, and now requires the opposite.
