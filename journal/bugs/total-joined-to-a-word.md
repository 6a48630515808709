# A filled-down total was paid if it was labelled `total-march`

**Found by** a model that tested [the fix for labelled totals](total-with-a-second-word.md). The last release pays it too.

**Cause.** The word counted only between spaces.

**Fix.** Where the amount is also the sum of the rows above, any character but a letter ends the word.

**Test.** `sheet.TestATotalIsCheckedWhateverItsLabel`.

**Cost.** Such a reference is refused if its amount happens to be that sum.

**Still open** are subtotals that stand above their own rows and have accounts filled in. They are paid.
