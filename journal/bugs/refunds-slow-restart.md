# Thousands of refunds of old payments made a restart take up to 30 s

**Found by** a tester, a model. It refunded 10,000 of 600,000 payments with the longest memos, and killed the replica. Three restarts took 11, 15 and 29.5 s, against the promised 5.

**Cause.** Snapshots are spaced by the work that a restart would replay, and finding the entry that a refund, capture or release names counted a fixed 256. That decodes the entry's block, which takes 3 ms with such memos.

**Fix.** A look-up also counts its block's stored bytes, and its memos. It does so even if the block is in a cache, since a replay's caches are empty. In one run of the tester's case the restart took 0.9 s. Counting every block as the largest would have been simpler, but would cut a snapshot for every 500 ordinary captures. When a snapshot is cut changes no answer, so this needs no format.

An entry that has arrived ahead of a backlog is in no block yet, and still counts 256. A restart after many refunds of those was not measured.

**Test.** `ledger.TestARefundCountsTheBlockThatItDecodesTowardsASnapshot` fails without the fix.

**Cost.** By arithmetic, a snapshot after every 600 such refunds, or every 5,000 with ordinary memos, where it was 13,000.
