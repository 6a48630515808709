# A replica passed 512 MiB in a flood at 600,000 accounts

**Found by** the models that measured floods, and confirmed by a tester, also a model. Our runs were of the script's load on 4 cores of a busy host, where 12 replicas fall behind and every queue fills.
Only earth-1, which takes most payments and hears three links, passed the bound.

**Causes.**

- Every part had a bound of its own, and nothing tied them together. The pools for calls alone came to 496 MiB.
- The collector's limit followed the live heap, which counts what is allocated during a collection. So a flood raised its own limit.
- Shards that waited for the disk were appended to one growing array, whose older copies lived on. When a pile of them was written, it was first copied whole.

**Fix.** The heap has one budget, of 320 MiB, which is checked against each collection's measurement. Calls get what is left of it. While it is overdrawn, calls, idle connections, the links' inbox and the cache of blocks
fall to their floors. The collector's limit has a ceiling. Shards go into chunks, and to the disk 4 MiB at a time. [byte-bounds.md](../byte-bounds.md#one-budget) has the sum.

**Tests.** `service.TestAFullHeapTurnsLargeWritesAwayAndNoSmallOne`, `service.TestAFullHeapTakesNoMoreFeedsAndClosesIdleConnections`, `replica.TestNoFloodRaisesTheCollectorsLimitPastTheCeiling`,
`link.TestTheInboxGivesMemoryBackWhileItIsShort`, `link.TestShardsThatWaitForTheDiskTakeLittleMoreThanTheirSize` and `streamstore.TestTheCacheShrinksWhileNothingIsMerged`.

**What failed.** A first attempt gave every token only a holder's room for writes while the live heap was over 320 MiB. It left the collector and the links alone, and peaked at 525, 483 and 523 MiB.
The budget for calls and the ceiling, without the links and the cache, still let the heap reach 471 MiB: the runtime gives a collection room to finish, whatever its limit.

[Many light tokens](light-tokens-pass-memory.md) got past the first version of the budget.

**Cost.** None while the heap is within its budget. Beyond it a gateway has about three full batches in progress, new feeds past 1,000 get `overloaded`, a merge decodes blocks again,
and a leader that is already 16 MiB behind its links drops pieces, which come again a round trip later.

Calls that were turned away kept no place in a queue, so [one batch could be unlucky for long](large-batch-turned-away-for-ever.md).
