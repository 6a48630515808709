# A merged debit mark, currency or note counts as empty (open)

**Found by** a tester, a model, on real processes. e175e0c4 has it too.

**Cause.** `extraColumn.textIn` takes a merged cell's text only for pay dates, statuses and stops. We had narrowed it to those [when cells merged from the left came to count](merged-pay-date-counts-as-empty.md), so that a wide memo would stop no sheet.

**Not fixed,** for lack of time. A cell that is merged down within its own column should count in every column.

**Test.** `sheet.TestKnownIssueADebitMarkThatIsMergedFromASpareRowIsMissed`.
