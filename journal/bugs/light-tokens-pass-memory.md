# Many light tokens took a replica with 600,000 accounts past 512 MiB

Partly open. `service.TestKnownIssueThousandsOfSmallCallsAreOutsideTheBudget` passes while the rest shows.

**Found by** a tester, a model, in the fix for [the flood](known-n4-j11-flood-memory.md). 3,000 holders each made three legal calls at once, of 100 payments or 150 keys. The replica reached 553 to 646 MiB.

**Cause.** Every call of a token with little in progress was let in beyond the heap's budget, on the wrong guess that such calls end too soon to add up.

**Fix.** Such a token gets the budget and 8 MiB more. Only a call as small as a single payment or balance is let in beyond that.

**Test.** `service.TestAFullHeapTurnsLargeWritesAwayAndNoSmallOne`. The tester's script peaked at 510 MiB in one run.

**What is left.** That is no margin. Connections with a call in progress, and the smallest calls, are bounded only by their own limits, which allow about 200 MiB. Those limits would have to follow the budget,
and still leave room for payments and `Freeze`. There was no time to do that safely.

**Cost.** While the heap is full, a holder's batches and long pages can get `overloaded`.
