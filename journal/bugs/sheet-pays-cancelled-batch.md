# The sheet of lost payments paid a batch whose key was cancelled

A tester, which was a model, found this on real processes. Release e175e0c4 has it too.

**How it showed.** A restore lost an atomic batch of one row, and the row had a key of its own. The sender cancelled the batch's key and was told `cancelled`. `backup compare --sheet` listed the row under the row's key, and `pay --file` paid it.

**Cause.** The sheet knew a batch only by the mark `More`, which a single row lacks. `KeysAfter` saw the batch's key at the same entry, and dropped it.

**Fix.** `KeysAfter` gives those keys too, and the sheet leaves the row to its sender, as it does with longer batches. A sheet of lost payments itself pays in batches of one row, and those must be listed if they are lost again. Their fingerprints are like any sender's, but their keys are digests of their rows, which `payrun.IsOwnBatch` computes again.

**Tests.** `cli.TestCompareTellsASendersBatchOfOneRowFromASheetsOwn` and `query.TestABatchOfOneRowIsGivenBesideItsRowsKey`.

**Cost.** Senders must send such batches again themselves. That includes a single payment that a later atomic batch repeated as its first row. No format changes.

## A batch's only new row

A batch's key pointed at each payer's first row, even if that row was paid before. If the batch added just one new row behind it, that entry had neither `More` nor the batch's key, so the sheet still listed it.
After a restore that dropped the new row, the key also still named the old one, so cancelling the batch answered that it was paid.

**Fix,** by a model. From format 7 the key names the payer's first row that the batch itself paid. The key is then dropped with that row, and `KeysAfter` finds it there.
A separate record for such rows would have kept a look-up's `id` as it was, but would have left the wrong answer to the cancellation.

**Tests.** `query.TestTheOnlyNewRowOfABatchIsGivenWithItsBatch` was the marked test. `query.TestABatchWhoseNewRowsWereDroppedCanBeCancelledOrSentAgain` has the cancellation.

**What is left.** A batch that was accepted in format 6 keeps its record. Cancel its rows' keys too.
