# Some rare pay dates are still read as earlier ones

**Found** by a tester, a model, which saw each once, on real processes. The last release pays them too.

- `09年3月15日` as text is read as 2009. In Japan's era it is 2027.
- `15-Mar-1930` is read as that year, where 19:30 may be meant. `15 Mar 1930` is refused.
- A workbook's time later today is not looked at if the cell's format hides it.
- A merged range whose corners are reversed, such as `F2:E2`, is ignored.

These past dates stop a sheet, although the last release paid them: `Dec 2, 26`, `02JAN2027:10:00:00` and `Jan  2 2027 12:00:00:000AM`. The changelog has the upgrade step.

**Not fixed,** and there was no time for an attempt.

**Test.** `sheet.TestKnownIssueSomeRarePayDatesAreReadAsEarlierOnes` has the two that are text.
