# A pay date that was months ahead was read as past

**Found by** a model that tested the latest fixes.

**How it showed.** Rows with a `pay_date` such as `15 Mar 09:00`, `15-19 March 2027` or `27-03-15` were paid at once.

**Cause.** `dateReadings` took the first numbers and dropped the rest, so an hour or a second day became the year. No reading put a short year first.

**Fix.** The time of day is cut out first. A cell with a number left over, or with two days and no year, is unreadable. Three numbers are also read with the year first. `28-Feb-27`, as spreadsheets write it, still has only the reading with the day first.

**Test.** The new `due` cases of `sheet.TestAColumnThatSpeaksAgainstPayingStopsTheSheet` failed without the fix.

**Cost.** A past date such as `28/01/27` could be in 2028, so it needs its whole year or `--ignore-column`.
