# A separator in a number before the amount paid the wrong sum

**Found by** a tester, a model. Under `gross,amount,memo`, a typed row ended in `1,100.00,880.00`, and was paid 100.00. Three more sheets did the like. The third release paid them too.

## Cause

Three fixes had each listed ways in which a cell could go on: a whole number, cents, a padded column. Whatever they didn't list was trusted, such as an amount that is the second half of a number, or `Smith, John` before the tax.

## Fix

One question replaces the list, in `sheet/shifts.go`. Can unquoted cells be joined, so that a later number becomes the amount and each column gets something that it could hold?
If so, the row is paid only if the file is as even as a spreadsheet saves it and other rows speak for it. They show that the later column is one of numbers, or one begins in the same way and has no number there.
A quote just before the amount no longer clears the cells further left.

The invariant: this only ever refuses a whole file. It changes no row's key, payment or reading, so it can't pay a row twice.

## Tests

`sheet.TestARowWithASecondReadingIsRefused` paid all of its 15 slips without the fix. `TestMadeUpSheetsAreReadAndTheirSlipsRefused` fails too. The tester's script holds, and so do those of the three earlier fixes.

## What failed, and what is left

The rule was tuned on 20,000 made-up payrolls, each with a random column before its amount and one after. A quarter wrote their sums as a spreadsheet's General format does. Most were then given one slip.

| | Before | After |
|---|---|---|
| Slips that paid a wrong amount, of about 13,950 | 3,633 | 872 |
| Of those, before a column of text | 1,430 | 3 |
| Sheets with no slip that were refused | 1,350 | 1,375 |

Those refused before have whole amounts, mostly next to another number, as in `40,12`. The slips that are left move the amount into a column of numbers, and nearly all leave out a cell that every other row fills.
A spreadsheet saves the same bytes for another payment: `gross,amount,tax` with `1,100.00,880.00` is a gross of 1.

Only refusing every unquoted row with a number after its amount ends that. On the test's 2,000 sheets with no slip, it would refuse 1,555, where this rule refuses 3. So the known issue stays.

## Cost

About one more in 800 of the made-up sheets is refused, with a message that names both amounts. Quotes or .xlsx get it paid. Files with a column between the accounts and the amount take longer to read: 1.8 and 2.7 s for 200,000 rows, against 1.6 and 1.8 s, on a busy host.
