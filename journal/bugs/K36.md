# A large batch ended other callers' waiting reads

This was a known issue, which a model found when [the budget was made](../one-budget.md#who-may-call-loans-back). While memory is short, a gateway's request of over 2 MiB takes memory back from waiting reads. A holder's or a bank's is refused, which is [K43](K43.md).

**Cause.** The largest request needs 64 MiB, and waiting reads may borrow all but 12. At the promised size that should be rare: a real replica with 600,000 accounts and 9,900 holders on TLS had 92 MiB spare.
It let in a holder's batch of 4 MiB and a gateway's of 8, and ended no wait.
But the buffers in which a step sums its entries never shrank. They reach 78 MiB in a catch-up with 600,000 accounts, and 120 with a million. So after one catch-up such a replica was short of memory until it restarted.

**Fix.** Those buffers are dropped after 64 steps in a row that needed under an eighth of them. In a conjunction with a million accounts, the part `sums` now fell from 125 MiB to under 5 once the catch-up was over.

**Test.** `history.TestFlowsGiveBackTheMemoryOfLargeSteps` fails without the fix.

**Cost.** The next catch-up allocates the buffers again.

## What is left

During such a catch-up, or with more accounts than `memory` allows for, a full house and the largest batch don't both fit. `service.TestKnownIssueAGatewaysLargestBatchEndsWaitsWhileMemoryIsShort` shows it. We weighed these on paper.

| Option | Why not |
|---|---|
| Waiting reads always leave room for the largest request | The same reads get `overloaded`, and all the time, even where nobody sends such a batch |
| No request takes memory from waiting reads | Holders who only wait could keep a gateway's payments out for ever |
| Holders and banks may take it too | One customer could then end thousands of others' waits at will |
