# A CSV file that is cut inside a last column of text is paid with the cut text

**Found by** a model, and listed with the limits of control totals. It is open.

**How it shows.** A file that ends in `13.00,Invoice 4711` is cut to `13.00,Invoice 47`. The row pays the right sum to the right account, with the short memo. No total shows that.

**Cause.** What is left is byte for byte a whole file whose last line has no line end. RFC 4180 allows that, and editors and spreadsheets save such files.

**Why it stays.** No reader can tell the two apart. The only rule that stops the cut file refuses every such whole file too, and it was not built. A last line that ends in an account, a reference, a date or an amount is already stopped or needs a total, since a cut there moves money wrongly.

**Test.** `sheet.TestKnownIssueACutInALastColumnOfTextLooksWhole`.

It counts as an open bug and not as a limit, since asking for a last line end would fix it, as it does for other last columns.
