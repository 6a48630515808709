# A pay date's hour was taken for its year

**Found by** a tester (a model), on real processes, in CSV files and workbooks. e175e0c4 has it too.

**What failed.** On 9 January, sheets with the pay dates `15 March at 9`, `15/03 at 12`, `15 Mar 12 UTC` and `15 Mar 2000Z` were paid at once.

**Cause.** A bare hour is no time of day to the reader, and `at` and the names of zones were dropped as words that can't move a date. The hour was then left as a year that had passed.

**Fix.** A date can't be read if it has a number after `at`, or alone before a zone. The sheet stops, and says how to write the date. Reading that number as an hour was not chosen, since these dates would still lack a year.

**Test.** `sheet.TestNoPartOfAPayDateIsDropped` has the four cells, and failed on each before the fix.

**Cost.** `9 March 2027 UTC` stops a sheet too, since 2027 could be a time. `2027-03-09 UTC` is still read.

This fix left holes, and has been [replaced by a list of layouts](pay-date-dotted-hour-taken-for-year.md).
