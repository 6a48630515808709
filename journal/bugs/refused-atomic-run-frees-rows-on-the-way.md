# A refused atomic run gave up rows that its earlier batch could still pay

**Found by** a model that read the code. An atomic batch is held up on its way. The sheet gains a bad row, is run again and is refused. Another run then pays the shared row, and the first batch arrives and pays it too.

**Cause.** A refusal was taken to use the row's key up, but a refused atomic batch leaves its rows' keys unused.

**Fix.** Such a run [uses those keys up first](interrupted-long-sheets-block-each-other.md), if the reservations are an earlier command's.

**Test.** `payrun.TestARefusedAtomicRunCancelsItsEarlierBatch` pays twice without the fix.

**Cost.** That sheet is tried once more when it is next run, even without `--retry-refused`, since its batch then has other keys.
