# A CSV with a line break in a heading was refused

A tester, a model that had not written the code, found this. The messages named a missing column or heading that was there.

## Cause

The header was sought line by line.

## Fix

A row that goes on over several lines is tried whole first, unless one of its cells holds what may be rows between two stray quotes.

## Test

`sheet.TestAHeadingMayBeWrapped` and `contacts.TestAWrappedHeadingKeepsTheLinesNumbers` fail without the fix.

## Cost

Nothing.
