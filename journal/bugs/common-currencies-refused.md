# Amounts in soles, shillings and other currencies were refused

**Found by** a tester, a model, as a lead. A cell that showed `S/ 310.00`, `Ksh310.00`, `Php310.00` or `310.00 kn` was refused as if it showed another sum.

**Cause.** [Only listed names may stand beside an amount](amount-format-suffix-ignored.md), and the list was short.

**Fix.** It has some forty more. It stays a list, since an unknown word may be a scale. `K`, `L` and `Q` are left out: they also mean thousands, lakhs and quarters.

**Test.** `sheet.TestOnlyACurrencyMayStandBesideAnAmount` has seven more formats, which were refused without the fix.

**Cost.** None. `S/.310.00` without a space is still refused, as its first point may be a decimal one.
