# A filled-down total was paid if it was labelled `total-march`

**Found by** a model that tested [the fix for labelled totals](total-with-a-second-word.md). The last release pays it too.

**Cause.** The word counted only between spaces.

**Fix.** Where the amount is also the sum of the rows above, any character but a letter ends the word.

**Test.** `sheet.TestATotalIsCheckedWhateverItsLabel`.

**Cost.** Such a reference is refused if its amount happens to be that sum.

The same script showed subtotals that stand above their own rows. Only the first row was compared with what lay below it. Now any row whose reference has the
word heads a section, up to the next such row or total, and is refused if it is the sum of the rows there. Matching every cell of every row made
reading 14 times slower, so only the reference counts. A row with accounts, a second word and an amount that is no sum is a payment, as "Total fuel" is.
