# A refused atomic batch turned invalid after a restore

**Found by** a model that checked a record of requests amid restores. Another found this cause.

**How it showed.** A batch was refused for funds. One row was paid alone, and a restore lost that row's key. The batch then answered `invalid_batch`, as one does that was paid.

**Cause.** A refusal gives way if its request may have been paid on another branch, and one matching row was enough.

**Fix.** A restore keeps a batch whole. So from format 6 the refusal stands if any row has neither a payment under its own key nor a match among the entries without keys.

**Test.** `keying.TestARefusedBatchStaysRefusedThoughOneRowWasPaidAloneAndLostItsKey` failed without the fix.

**Cost.** A batch from before format 5 that another branch paid, and that a restore kept in part, answers with its refusal. Its paid rows are still guarded.

**What is left.** If every row has a match, or the refusal was in a last disk's tail, the batch may really have been paid, and still answers `invalid_batch`. The first record is gone, so it is not known which cause it had.
