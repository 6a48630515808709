# A flood with many long memos took a replica with 600,000 accounts to 576 MiB

**Found by** a model, while it listed the parts' bounds. It ran [the flood](known-n4-j11-flood-memory.md) with `--random-memos 0.3` in place of 0.05, with 12 replicas on 5 cores of a busy host. Two replicas of earth-1 reached 576 and 525 MiB.

**Cause.** Only calls, the inbox and the cache gave memory back when the heap passed its budget. The queues before the inbox did not: each link's unfinished stripes, each lane's stripes that wait for repair, and shards
that wait for the disk. Their bounds were sized for the second release's stripes of 12 MiB. With long memos, the blocks that wait to be sealed and their encoders' scratch are at their bounds too. The live heap reached 479 MB.

**Fix.** One rule, in `base/memory`: while the budget is overdrawn, each of those bounds is a quarter. A link still keeps three of its largest stripes, and one that waits for repair, so none is stopped for good.
None of the bounds changes an answer. The simulator's tests pass with two replicas of three short of memory throughout.

**Tests.** `link.TestEveryQueueBeforeTheInboxShrinksWhileMemoryIsShort` and `streamstore.TestAnOfferHoldsLessAtOnceWhileMemoryIsShort` fail without the quarter. So do `ledger.TestFewerBlocksWaitToBeSealedWhileMemoryIsShort` and `streamstore.TestBlocksAreSealedOneAtATimeWhileMemoryIsShort`.

**Measured.** The same flood then peaked at 458 and 468 MiB. A third run, at a load average of 330, had reached 456 when the benchmark gave up, after 2.2 million payments and dozens of elections at earth-1.
We take that for [starvation](n6-starved-outpost-collapses.md), but did not run the old code beside it.

**Cost.** None within the budget. Beyond it, a replica that is already behind its links drops stripes sooner, and blocks with habits are sealed on one thread for each stream.
