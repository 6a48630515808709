# A release time that was merged from the left counted as empty

**Found by** a tester (a model), on real processes at 103a92f9. e175e0c4 has it too.

**How it showed.** A future date that was merged across `period_end` and `release_at` made the money spendable at once. A memo, a payee's name and an account's name were lost in the same way.

**Cause.** In a merged cell's top row, a column that is read counted as covered only if it had text of its own. That let a total's label span the accounts' columns, but it held for every row.

**Fix.** A row that is neither spare nor a total stops the sheet if a merged cell with text covers a cell that is read. Taking the text for both columns would be a guess.

**The same mistake elsewhere.** The tester had seen a row paid beside `DO NOT PAY`, which was merged down from above the header, to the right of the table. That is now a cell under no heading.

**Tests.** `sheet.TestACellThatIsReadIsNotEmptyForBeingMergedFromTheLeft` and `sheet.TestANoteThatIsMergedDownPastTheHeaderIsUnderNoHeading` failed without the fix. The tester's script holds.

**Cost.** A wide memo that is merged across an empty `payee_name` or `release_at` stops the sheet, and so does a harmless note that is merged down beside the rows.
