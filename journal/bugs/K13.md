# A row was paid although another column held it back

**Found by** a model that tested sheets. It stood as [the limit of any word list](../control-totals.md#what-a-second-model-tried). Another model tried to break that argument.

**How it showed.** `Tila: peruttu` (cancelled), and `Eräpäivä: 15.5.` (a due date with no year), were paid at once.

**Cause.** The lists named what stops a sheet, so each gap in them paid.

**The argument** holds only for lists of that kind. The lists now name what is harmless, so a gap costs one flag. A column that is not read must be empty, or have a known heading and only cells that leave a row as it stands.
The guesses at dates and currencies under any heading are gone.

**Wrong guess.** Refusing every unread column would be simpler. But scripts would then name `pay_date` and `status` in `--ignore-column` for good, and lose the checks that those columns have.

**Test.** The cases "is not understood" of `sheet.TestAColumnThatSpeaksAgainstPayingStopsTheSheet` failed without the fix. Harmless columns that the lists don't know moved there, and the tests of second readings now ignore their free columns.

**Cost.** A sheet with a column such as `note` needs `--ignore-column`, after which nothing in that column is checked.

## A file that is cut at the end of a row

This argument stands. The file is byte for byte a shorter sheet, so only a total for every sheet could refuse it. That was not built, since such a cut makes no wrong payment:
each row that is left is paid as meant, the report counts them, and the whole file then pays the rest under the same run. `sheet.TestLimitACutAtTheEndOfARowLooksWhole` shows it.
