# After a full disk, a feed joined a credit's row to a torn one

**Found by** a tester, a model, on real processes.

**Cause.** The run that met the full disk left half a row. The next repeated the page straight after it, so the first row of that page could not be read, and the cursor moved on.

**Fix.** A feed first ends the line, unless it can read that its output's file ends in one. The guide tells a till to skip the half row.

**Weighed.** Always writing a line end would give tills blank lines. Cutting the half row off would change a file that another program is reading.

**Test.** `cli.TestAFeedThatResumesAfterATornRowBeginsANewLine` failed before. The script holds. The first fix did nothing if it could not read the file, as on macOS;
`cli.TestAnOutputThatCannotBeReadBeginsANewLine` failed on that, on Linux. Nothing has been run on macOS.

**Cost.** Where the feed can't read its output, each start after the first adds a blank line.
