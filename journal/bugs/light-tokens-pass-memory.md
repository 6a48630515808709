# Many light tokens took a replica with 600,000 accounts past 512 MiB

**Found by** a tester, a model, in the fix for [the flood](known-n4-j11-flood-memory.md). 3,000 holders each made three legal calls at once, of 100 payments or 150 keys. The replica reached 553 to 646 MiB.

**Cause.** Every call of a token with little in progress was let in beyond the heap's budget, on the wrong guess that such calls end too soon to add up. A first fix kept that exemption for
the smallest calls, and reached 510 MiB. Connections, calls that were being turned away and the console's files were charged to nothing, and a feed kept its place however far the budget fell.

**Fix.** Nothing is exempt. Connections, waiting reads and rejections are pools within the budget, like writes and pages. What must always have room gets it from a reserve of fixed size, which is counted apart,
so that a fall in the budget can't fill it. With their connections, the floors and reserves come to 131 MiB.

**Tests.** `service.TestThousandsOfSmallCallsAreWithinTheBudget`, `TestPaymentsFreezesAndRevocationsHaveRoomWhateverTookTheBudget`, `TestFeedsGiveWayWhenTheBudgetFalls`,
`TestNoConnectionIsClosedForMemoryBeforeItCanBeRead` and `TestACallWithNoRoomToBeTurnedAwayIsNotWaitedFor`. Each failed with its part of the fix taken out.
The tester's script no longer raises the peak above the 440 MiB that the collector aims at.

**What failed.** At first a new connection simply took the place of an idle one, as it does at the limit on open files. In a burst of 9,000 that closed connections which had not been read yet, and one that carried a `Freeze`.
Now only a connection that has been idle for half a second is closed, the next waits for that, and calls close their own connections with their answers meanwhile.

**Cost.** While the heap is full, single payments beyond about 1,000 at once get `overloaded`, feeds beyond 500 are ended, and clients connect more often. A client that connects and then sends nothing can lose its connection
after half a second, and thousands of those delay other new connections by a few seconds.
