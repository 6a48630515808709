# A count of days in a 1904 workbook was read four years early

**Found by** a tester (a model), on real processes at c44f9b22. e175e0c4 has it too.

**How it showed.** A `pay_date` of 44995 with no date format, which is 11 March 2027 in a workbook that counts from 1904, was paid on 10 January.

**Cause.** A count of days was always read from 1900. The workbook's own setting was used only for cells with a date format.

**Fix.** In such a workbook the count must have come from 1904 too, whether it is a number, a text or a merged cell. The message gives the day that it stands for.

**Test.** `sheet.TestACountOfDaysMustHaveComeAsItsWorkbookCounts` failed without the fix. The tester's script holds.

**Cost.** A count from 1900 that is pasted into such a workbook may stop the sheet.

**What can't be fixed.** A CSV file that is saved from such a workbook has the same bytes as one with a date four years earlier, so its count is read from 1900. Reading it both ways would refuse every count of the last four years.
