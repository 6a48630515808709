# Some rare pay dates were read as earlier ones

**Found** by a tester, a model, which saw each once, on real processes. The last release pays them too.

- `09年3月15日` as text is read as 2009. In Japan's era it is 2027.
- `15-Mar-1930` is read as that year, where 19:30 may be meant. `15 Mar 1930` is refused.
- A workbook's time later today is not looked at if the cell's format hides it.
- A merged range whose corners are reversed, such as `F2:E2`, is ignored.

These past dates stop a sheet, although the last release paid them: `Dec 2, 26`, `02JAN2027:10:00:00` and `Jan  2 2027 12:00:00:000AM`. The changelog has the upgrade step.

**Cause.** Any reading in the past let a row be paid, so each new way to misread a year needed a rule of its own.

**Fix,** by a model. A pay date whose latest reading is over 366 days ago stops the run. An era is 18 years off, an hour at least 2, and a count from 1904 is 4.
That replaces the rules for a last number that could be an hour, for counts of days from 1904, and for the first and last year. A workbook's stored time now counts whatever its format shows, and a range's corners may be in any order.

The reader only marks the row, and the run stops if that row is unpaid. Stopping in the reader would have refused the rerun of a sheet that was paid a year ago.

A reviewer, also a model, found that `26 Mar 14` then paid at once, since it can be read as 14 March 2026 too. The sixth release refused it. If the last number may be an hour, the earliest reading now counts.

**Cost.** An invoice that really is a year overdue needs `--ignore-column`. So does a past count of days in a workbook from 1904.

**What is left.** `15 Mar 2026`, if it means 20:26, is taken for a year while that year is recent. The three past dates above still stop a sheet.

**Tests.** `sheet.TestAPayDateThatIsReadAsLongPastMarksItsRow` has the marked test's cells, and the script `old_dates.txtar` the rerun.
