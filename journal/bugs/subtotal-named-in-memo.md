# A subtotal was paid if only its memo said so

**Found by** a model that tested [the fix](subtotal-over-one-row-paid.md) for subtotals above their rows. `sales,earth:1,earth:2,500.00,Subtotal` was paid, and so were the 200.00 and 300.00 below it.

**Cause.** Each earlier fix added one place where a total could stand: below all rows, below a section, in the first row, above a section if the reference had the word.
A subtotal of rows that began or ended anywhere else was paid too, even with the word in its reference. Memos were left out because a regular expression over every cell made reading 14 times slower.

**Fix.** One rule replaces those. A row is refused if a cell has a word for a total, and its amount is the sum of any run of rows next to it, above or below, that lack the word in that column.
Words are looked up in a list, which takes no time that the benchmark shows. A grand total may also sum rows that have its word, if its text is not theirs.

Honest sheets set the limits of the rule. Equal wages are common, so a run of one row counts only if the word is in the reference, stands alone or is "subtotal", or if the payee is a neighbour's.
"Lump sum", and a payee called Suma, count only beside the sum of a whole sheet or section.

**Test.** `sheet.TestARowThatSaysTotalAndSumsItsNeighboursIsRefused`. Before the fix it paid nine of its totals, and stopped two honest sheets whose memos all said "Total pay".

**Weighed.** Asking that the payee be copied from a neighbour would spare more honest rows, but a spreadsheet counts `earth:2` up to `earth:3` when it fills down.
A total with no such word, or with a wrong sum, has nothing to tell it from a payment.

**Cost.** A payment that has the word and, by chance, such a sum must be reworded or moved. That now includes a reference like `Total fuel` beside an equal amount, which two tests used to let through.
