# An ordinary CSV file with whole amounts and a number after them was refused

**Found by** a tester, a model. Under `payee_name,amount,cost_centre`, rows like `Holder 2,1200,4100` were refused as ambiguous. The third release read them, and the guide says that they are read.

**Cause.** [The fix for a memo's commas](comma-in-memo-shifts-amount.md) refused a whole amount next to a number at once, without asking the other rows.

**Fix.** It goes by [the rule of second readings](split-number-before-amount-paid.md) too. If it has one, it is paid only if every row has a number in that column. It only decides whether a file is refused, so it can't pay a row twice.

**Test.** Three sheets of `sheet.TestARowWithASecondReadingIsRefused` were refused without the fix. Five more there check that such slips are still refused. The tester's script holds.

**Cost.** The known issue now covers whole amounts too. On the same 20,000 made-up sheets, refusals with no slip fell from 1,375 to 1,027, and slips that paid a wrong amount rose from 872 to 1,206.
Nearly all of those leave out a cell that every other row fills with a number, and are byte for byte what a spreadsheet would save.
