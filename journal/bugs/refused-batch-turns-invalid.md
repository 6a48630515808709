# A refused atomic batch turned invalid after a restore

**Found by** a model that checked a record of requests amid restores. Another found this cause.

**How it showed.** A batch was refused for funds. One row was paid alone, and a restore lost that row's key. The batch then answered `invalid_batch`, as one does that was paid.

**Cause.** A refusal gives way if its request may have been paid on another branch, and one matching row was enough.

**Fix.** A restore keeps a batch whole. So from format 6 the refusal stands if any row has neither a payment under its own key nor a match among the entries without keys.

**Test.** `keying.TestARefusedBatchStaysRefusedThoughOneRowWasPaidAloneAndLostItsKey` failed without the fix.

**Cost.** A batch from before format 5 that another branch paid, and that a restore kept in part, answers with its refusal. Its paid rows are still guarded.

**What is left.** If every row has a match, or the refusal was in a last disk's tail, the batch may really have been paid, and still answers `invalid_batch`. The first record is gone, so it is not known which cause it had.

**Why that can't be fixed.** Take a batch of one row, and a backup that has its refusal. In one history the row is then paid alone. In the other, the outpost goes on from [disks that are older than the refusal](known-n18-old-disks.md), and pays the batch.
An entry says nothing of its key, so the peers hold the same bytes in both, and the restored outposts are alike. The marked test checks that. To replay the refusal would tell the second sender that a paid batch moved nothing.
A longer batch is no different if its rows have keys: it is accepted without an entry of its own once each row has been paid alone.

That argument rests on entries that say nothing of their keys, which [a design could change](K20.md#why-payments-cant-be-fixed). So this is an open bug, and `keying.TestKnownIssueARefusedBatchTurnsInvalidOnceEveryRowHasLostItsKey` is expected to fail.
