# A typed row paid the wrong sum, though its file showed the slip

**Found by** a model that tested [the rule of second readings](split-number-before-amount-paid.md). Six sheets paid wrongly, such as `1,100.25, 880.15` in a file with a space after every other comma, and `Fee,12.50,1310.00` under `memo,amount,note`.
One, with `Invoices 12, 13, 1310` in every row, came back with [the reading of whole amounts](whole-amount-before-number-refused.md).

**Cause.** Other rows could vouch for a row with spaces after its separators, which no spreadsheet saves. And a sum in a column of words raised no doubt if the cells before it joined only oddly.

**Fix.** Nothing vouches for a typed row. That replaces a special case about spacing. A sum with decimals in a column of text is a second reading unless quotes rule it out. Both only refuse files.

**Test.** `sheet.TestARowWithASecondReadingIsRefused` has the six. The tester's script holds.

**Cost.** A typed row with a whole amount between text and a number, such as `Week 12, 1310, Sales, 38`, needs decimals or quotes. A test that read that row now has it in quotes, and refuses its look-alike.

## Files that stay refused

The same tester listed four saved files that the third release read. Each has a row that is, cell for cell, one of the slips: `INV-12,496.13,99.23` among numbered invoices is `Deposit on 2,500.00,250.00`,
and `Sales,1200,4100` beside a row with no number there is `Flat,12,1310`. Reading them would pay those slips, so they stay refused. The message names both amounts, quotes or .xlsx get them paid, and the guide now says when.
