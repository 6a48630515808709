# `verify --receipts` passed a statement that had been altered

**Found by** a model that tested the command line.

**Cause.** Only the id, the accounts and `amount_minor` were read. People read `change`, the date and the memo.

**Fix.** The change, both times and the memo are compared too, by one function for final and pending entries. A CSV memo is compared without the apostrophes that keep it from being a formula.
A statement doesn't name its account, so the signs of its changes must all fit one. The output counts the rows that are not payments.

**Test.** `cli.TestScripts/verify`.

**Cost.** A statement that a spreadsheet has saved with other times or memos no longer passes, nor do two accounts' statements in one CSV file. `state` is not compared, since it moves on.
