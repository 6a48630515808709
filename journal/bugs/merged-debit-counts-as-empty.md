# A merged debit mark, currency or note counted as empty

**Found by** a tester, a model, on real processes. e175e0c4 has it too. A `DR` that was merged down from a row with no payment didn't stop the rows under it.

**Cause.** `extraColumn.textIn` took a merged cell's text only for pay dates, statuses and stops. We had narrowed it to those [when cells merged from the left came to count](merged-pay-date-counts-as-empty.md), so that a wide memo would stop no sheet.

**Fix.** A cell that is merged down counts in every column. One that is merged from the left now also counts under currencies, debits and signs. Under labels, figures and unknown headings, it is still judged only in its own column.

**Test.** Nine cases of `sheet.TestAMergedCellCountsInEveryRowThatItCovers` failed without the fix. The other five are harmless merges, which must still pay.

**Cost.** A memo that is merged across a column of currencies, debits or signs can now stop the sheet.
