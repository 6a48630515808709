# A date that was merged from the left into an unknown column was paid at once

**Found by** a tester (a model), on real processes at c44f9b22. e175e0c4 has it too.

**How it showed.** A future date that was merged across `period_end` and `hold until` stopped nothing, though the same date in both cells did.

**Cause.** Text that was merged from the left counted only under a heading that decides how a row is paid. We had assumed that it is judged in its own column, but a label or a memo may hold anything.

**Fix.** The exception is gone: a merged cell counts in every cell that it covers.

**A related mistake.** The tester also saw `to` and `amount` merged down over a row with a reference of its own. That row passed for a spare one and was left out. It now stops the sheet. Without a reference, it is still spare.

**Tests.** `sheet.TestAMergedCellCountsInEveryRowThatItCovers` and `sheet.TestARowIsNotSpareIfItsPayeeIsMergedDownBesideItsOwnReference` failed without the fix. The tester's script holds.

**Cost.** A wide memo or label that reaches into an unknown column, or into one of figures, needs `--ignore-column`. Two cases of the first test expected such sheets to be paid, and now expect them to stop.
