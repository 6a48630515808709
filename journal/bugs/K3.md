# A cut turned a sheet that would be refused into one that paid 1.35

**Found by** a model that tested sheets. It stood as a known issue, with [an argument](../control-totals.md#what-a-second-model-tried) against a fix. Another model tried to break that argument.

**How it showed.** A file with `12.50` and then `1.350.000` is refused. Cut off after `1.35`, it was paid.

**Cause.** An earlier amount was allowed to vouch for a last one that had no line end.

**The argument** was that RFC 4180 makes the last line end optional, so a well-formed file must need no total. That is a choice, and no proof: such a file has two readings, and other files with two readings already need a total.

**Fix.** A file that ends in an amount, with no line end, always needs a total. That also ends `1350.00-` and `1350.00 DR` cut to `1350.00`, and the guess is gone.

**Test.** `sheet.TestNoCutMendsASheetThatWouldBeRefused` failed without the fix. Cases that had pinned the guess now expect the question.

**Cost.** A whole file of that shape, as some editors and exports write, needs its total or a line end. At a terminal the command asks.
