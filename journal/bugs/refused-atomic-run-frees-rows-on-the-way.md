# A refused atomic run gave up rows that its earlier batch could still pay

**Found by** a model that read the code. An atomic batch is held up on its way. The sheet gains a bad row, is run again and is refused. Another run then pays the shared row, and the first batch arrives and pays it too.

**Cause.** A refusal was taken to use the row's key up, but a refused atomic batch leaves its rows' keys unused.

**Fix.** Such a run [uses those keys up first](interrupted-long-sheets-block-each-other.md). At first it did so only if the reservations were an earlier command's, which [was not enough](cancelled-run-pays-on.md).

**Test.** `payrun.TestARefusedAtomicRunCancelsItsEarlierBatch` pays twice without the fix.

**Cost.** One more refusal for each row of a refused atomic sheet.
