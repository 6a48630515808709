# A formula with no saved result hid a date to pay

**Found by** a model that tested the clients.

**How it showed.** A workbook had `=DATE(2099,1,1)` under "pay date", with no saved result. The row was paid at once.

**Cause.** Only the columns that are read had their formulas checked. The others saw an empty cell.

**Fix.** Every column's formulas are checked. One with no result stops the sheet, unless its column is ignored, or only describes the row.

**Test.** `sheet.TestAWorkbooksColumnsAndFormatsStopItToo` failed without the fix.

**Cost.** A workbook's other columns are examined like those that are read.
