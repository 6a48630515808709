# A CSV file that was cut after a comma in its last amount paid 1.00

**Found** by a model that read the journal (Q12), and shown by another. The whole file, with `1,350.00`, is refused as ambiguous. Cut to `1,`, it paid.

**Cause.** The comma made an empty last cell, so the row no longer ended in its amount.

**Fix.** A last line with no line end that ends in a comma, just after an amount that could go on, needs a total or a line end.

**Test.** `sheet.TestNoCutMendsAnAmountThatACommaSplits`.

**Cost.** A whole file whose last row has an amount with no cents, an empty memo and no line end now needs one of those too.

**Left.** `"1.35"E+6`, cut at its closing quote, is a whole and ordinary row. No program writes the longer form, which is not CSV.
