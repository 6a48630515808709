# Other forms of an hour still passed for a year

**Found by** a tester (a model), on real processes at 103a92f9. e175e0c4 has it too.

**How it showed.** `15 March 9.30 am`, `15.03. 14.30 Uhr`, `15 Mar 9-11am`, `15 Mar 12 (UTC)` and `03-15T12Z` were paid on 9 January. So was a date with [a second month](pay-date-first-month-dropped.md).

**Cause.** The reader cut out whatever looked like a time, dropped the marks and the words that it knew, and made a date of the numbers that were left. It took `30 am` for the time, and 9 for the year.

**Wrong guesses.** Two earlier fixes listed the shapes that must not be read: [bare hours](pay-date-hour-taken-for-year.md), and unknown signs. Each gap in such a list paid early.

**Fix.** The whole cell must fit one of a list of layouts, with at most a weekday and a time around it. So a gap in the list stops a sheet, with the cell and its row. The lists of bad shapes and of words to drop are gone.
One layout is ambiguous in itself: `15 Mar 12` is both a spreadsheet's `d mmm yy` and a day with an hour. It is refused if the last number could be an hour.

**Tests.** `sheet.TestAPayDateWithAPartThatFitsNoLayoutStopsItsSheet` has 26 cells, of which the old reader paid all but one. `sheet.TestPayDatesAreReadAsProgramsWriteThem` has about 350 ordinary forms, each past and ahead. The tester's scripts hold.

**Cost.** Some past dates that were paid now stop a sheet: a short year up to 24 after a space, a year of one digit, a short year after a word that is no known month, mixed marks as in `15/03-27`, the weekday `mar.`, and a zone other than UTC with no time.

**What no reader can tell.** `15 Mar 2000` is a date in the year 2000, although its writer may have meant 20:00.
