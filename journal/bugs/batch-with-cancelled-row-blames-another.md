# A batch that met a cancelled row called another row cancelled

A tester, a model, found this in a recorded storm. An atomic batch was refused for a cancelled row, and was sent again without that row. It got `cancelled` in place of `key_reused`, and so did the row that now stood in that place.

**Cause.** The batch's refusal is recorded with its row's reason, and any record with that reason was taken for a cancellation, which matches every request.

**Fix.** From format 6, only a record with no fields is a cancellation. A row with a key of its own is called `cancelled` only if that key is. So if the batch's key was cancelled, its first row now gets `batch_refused`.

**Test.** `keying.TestABatchCallsOnlyCancelledKeysCancelled`, which fails without the fix. It costs nothing.
