# Other forms of an hour still pass for a year

**Found by** a tester (a model), on real processes at 103a92f9. e175e0c4 has it too. It is open, and no fix was tried.

`15 March 9.30 am`, `15 Mar 9-11am`, `15 Mar 12 (UTC)` and `03-15T12Z` were paid on 9 January. `timeOfDay` takes `30 am` and leaves 9 as the year. [The fix for bare hours](pay-date-hour-taken-for-year.md) misses brackets and `T`. [A second month](pay-date-first-month-dropped.md) has the same effect.

**Test.** `sheet.TestKnownIssueSomePayDatesAreReadAsEarlierOnes`.
