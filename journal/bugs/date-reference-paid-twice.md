# References that had become dates were paid twice

A tester, a model that had not written the code, found this. `2027-03-01` came back from a spreadsheet as a date in the Short Date format, was read as `03-01-27`, and was paid under a new key.

## Cause

Dates were recognized by their text, and the library's spelling of that format was not listed.

## Fix

A reference cell that holds a date is refused, whatever it shows. Short Date looks different in each country, so no counting cell may have it: a memo was sent month first,
whatever the clerk saw. In text, short dates with hyphens or points are refused too, as is an ISO date without its zeros.

## Test

`sheet.TestADateIsNoReference` fails without the fix.

## What failed, and what is left

The full ISO form stays, since a spreadsheet either keeps it or turns it into a form that is refused.

## Cost

Such references must be entered as text, and a memo's date needs a format that spells it out.
