# A row behind # was paid, and a plan's serial dates were read as seconds

A tester, a model that had not written the code, found this. `# emp-002,...` was paid with the `#` in its reference. A week of passes that started at `46395.25` was loaded as contacts of a third of a second.

## Cause

Each was a valid input of another meaning.

## Fix

A payment whose first cell starts with `#` is refused, unless every row starts as `#41` does. A plan is refused if a contact of under a second starts at a number that is
a date of this century, or if all its contacts start at such numbers and last at most 100 s.

## Test

`sheet.TestARowBehindANumberSignIsNotPaid` and `contacts.TestASpreadsheetsSerialDatesAreNotSeconds` fail without the fix.

## What failed, and what is left

The script's third case is the bug of `name-raises-unclaimed-alarm`.

## Cost

A sheet in which only some references start with `#` needs another column in front.
