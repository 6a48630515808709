# An ordinary payroll with gross, tax and net was refused as ambiguous

**Found by** a model that tested [the fix for commas in a memo](comma-in-memo-shifts-amount.md), which brought it. The tax stood before the amount, and just one row had a number in a later column.

**Cause.** Any cell that ended in cents was taken for text that might go on, even a bare number among bare numbers.

**Fix.** If every row is full, and the column before the amount has no words and is not the memo, no row is in doubt.
One still is if words further left could begin a list: they end in cents, or its amount is whole.

**Test.** `sheet.TestAColumnOfNumbersIsNoTextThatCouldShiftTheAmount` fails without the fix.

**Cost.** An unquoted list of bare sums in a column that is not read, in a row that leaves out just as many cells, is caught only if another row has words there or another length. A spreadsheet saves the same bytes, so this falls under the known issue.
