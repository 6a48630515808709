# A subtotal with accounts was paid if it headed a section of one row

**Found by** a model that tested [the fix](total-joined-to-a-word.md) for subtotals above their rows.

**Cause.** That fix asked for two rows, as is needed where the word is in a memo.

**Fix.** One row is enough where the reference has the word, as it is for a subtotal below.

**Test.** `sheet.TestATotalIsCheckedWhateverItsLabel`.

**Cost.** None. A subtotal with the word only in its memo needed [a more general rule](subtotal-named-in-memo.md).
