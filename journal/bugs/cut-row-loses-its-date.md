# A total vouched for a cut that had lost a row's date

**Found by** a model that tested the clients.

**How it showed.** A file was cut after its last amount, before `release_at`. With its true total, the row was paid with no date.

**Cause.** Only a missing `original_key` needed the line end. Any other missing cell was a doubt that a total settled, although no total can show it.

**Fix.** A last line with no line end must have every cell that is read, but for its memo. An unread column that may have been cut, such as `pay_date`, stops the sheet unless it is ignored.

**Test.** `sheet.TestNoTotalVouchesForACutThatLosesADate` failed without the fix.

**Cost.** A whole file of that shape needs its last line end.
