# A workbook's release time ignored the zone that it showed

A tester, a model, gave a `release_at` cell a format that adds `+02:00` or `CET`. It was read as UTC, so the money was released hours from the time shown. A date that is stored as ISO text was always refused.

**Cause.** The cell's number was taken whatever its format added, and only a number was.

**Fix.** A date cell whose format adds digits or a name other than UTC or GMT is refused, with the advice to enter text. An ISO date is read.

**A wrong guess.** The first fix read the cell's text. The library writes the literal `-05:00` as `-00:00`.

**Test.** `sheet.TestAReleaseCellMeansTheTimeThatItShows`, which fails without the fix. It costs nothing.
