# Numbers that a spreadsheet had rewritten reached the payee

**Found** by a tester (a model). `remittance` went out as `8.17264E+20`, and two end-to-end ids as the same number ending in zeros.

**Cause.** The checks for `reference` were not made on the two newer columns, but for one.

**Fix.** Both columns get both checks. The check for lost digits differs in two ways, since a clerk can start a reference with a letter, but can't change the payee's number. It needs three zeros in all, where one would refuse a tenth of true one-row sheets. And an apostrophe before the number passes it.

**Test.** `sheet.TestNumbersThatASpreadsheetHasRewrittenReachNoPayee`.

**Cost.** A sheet whose long numbers all truly end in zeros needs the apostrophes. One or two numbers of 16 digits that have lost their last still pass, since they look like true ones.
