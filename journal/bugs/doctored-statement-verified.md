# `verify --receipts` passed a statement that had been altered

**Found by** a model that tested the command line.

**Cause.** Only the id, the accounts and `amount_minor` were read. People read `change`, the date and the memo.

**Fix.** The change, both times and the memo are compared too, by one function for final and pending entries. A CSV memo is compared without the apostrophes that keep it from being a formula.
A statement doesn't name its account, so the signs of its changes must all fit one. The output counts the rows that are not payments.

**Test.** `cli.TestScripts/verify`.

**Cost.** A statement that a spreadsheet has saved with other times or memos no longer passes, nor do two accounts' statements in one CSV file. `state` is not compared, since it moves on.

## Blank and relabelled cells

Another model suspected that some cells were still ignored. Blanking or altering each cell of a statement and a results file in turn showed it. A blank account, amount, time or change passed as "not known".
`outpost` and `number` were not read. A row whose `kind` or `outcome` was altered was only counted as left out, though its other cells still said that it was paid.

Now a column that the file has must be filled, an id's parts must be the id's, and a row is left out only if it agrees with itself. One table of names reads both CSV and JSON.
`audit.TestNoAlteredCellTakesAReceiptOutOfTheCheck` fails without that, and `cli.TestScripts/verify` has the statement's cases. The cost is that a file with such blanks must drop the column.
