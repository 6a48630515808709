# A thousands comma in the gross pay made a sheet pay the tax

**Found by** a model that tested [the fix](gross-net-csv-refused.md) that caused it.

**How it showed.** Under `gross,tax,amount,memo`, a typed row ended in `1,500.00,300.00,1200.00`. It was paid 300.00.

**Cause.** That fix trusted any row whose amount follows a column of numbers. A number can be split by a separator too.

**Fix.** Such a row is trusted only if no column up to the amount has both whole numbers and padded ones, which the part of a split number gives it.

**Test.** `sheet.TestAColumnOfNumbersIsNoTextThatCouldShiftTheAmount` has the case, which failed before. The script holds.

**Cost.** A typed file that mixes `1500` and `900.50` in such a column, and has a lone number in a later one, is refused as ambiguous.
