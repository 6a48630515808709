# Batches that got `possible_duplicate` took the leader to 1.6 GiB

**Found by** a model that looked for what the other testers had left out.

**How it showed.** After a restore, 32 gateways sent their last batch again. Each row had ten matches, so each answer was 14 MB, and the leader handed over as sick.

**Cause.** A row was charged before its answer was known, and never again. Ten matches are held three times: by the ledger, as messages, and in the row's words.

**Fix.** Only the first 16 such rows of a command list ten matches. The rest have the count and the newest, which also takes fewer look-ups in the apply loop.
Rows with a message of their own, `key_reused` included, are then charged to the pool of pages before they are built. The batch has had its effect by then,
so it waits for room and is not turned away.

By estimate, waiting alone would not have been enough: the ledger's own lists take 5 MB for each waiting batch.

**Tests.** `ledger.TestOnlyABatchsFirstDuplicatesListEveryMatch` and `service.TestLongAnswersToABatchWaitForRoom`.

**Cost.** A caller that wants every match of a later row asks `LookUpKeys`. A follower that passes such an answer on doesn't charge for it, though it is now a fraction of the size.
