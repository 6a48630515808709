# A large batch ended other callers' waiting reads

**Ended** when [the server moved to net/http](../net-http.md#memory). No request takes memory from waiting reads any more, and `admission.TestTheLargestRequestHasRoomBesideAFullHouseAndEndsNoWait` replaces the marked test below.

This was a known issue, which a model found when [the budget was made](../one-budget.md#who-may-call-loans-back). While memory is short, a gateway's request of over 2 MiB takes memory back from waiting reads. A holder's or a bank's is refused, which is [K43](K43.md).

**Cause.** The largest request needs 64 MiB, and waiting reads may borrow all but 12. At the promised size that should be rare: a real replica with 600,000 accounts and 9,900 holders on TLS had 92 MiB spare.
It let in a holder's batch of 4 MiB and a gateway's of 8, and ended no wait.
But the buffers in which a step sums its entries never shrank. They reach 78 MiB in a catch-up with 600,000 accounts, and 120 with a million. So after one catch-up such a replica was short of memory until it restarted.

**Fix.** Those buffers are dropped after 64 steps in a row that needed under an eighth of them. In a conjunction with a million accounts, the part `sums` now fell from 125 MiB to under 5 once the catch-up was over.

**Test.** `history.TestFlowsGiveBackTheMemoryOfLargeSteps` fails without the fix.

**Cost.** The next catch-up allocates the buffers again.

## What is left

During such a catch-up, or with more accounts than `memory` allows for, a full house and the largest batch don't both fit. `service.TestKnownIssueAGatewaysLargestBatchEndsWaitsWhileMemoryIsShort` shows it.

Outside a catch-up nothing is left. Real replicas with 600,000 and two million accounts, each with 10,000 holders on TLS, had 106 and 115 MiB spare. Each took a holder's and a gateway's request of 16 MiB, and ended no wait.

We built two rules, and tried them in fake time with the 28 MiB that a catch-up's sums would leave. Neither was kept.

| Rule | Reads that wait | Ended by the batch | The batch |
|---|---|---|---|
| As it is | 10,373 | 2,550 | Paid |
| [Waiting reads leave room for the largest request](K36.attempt.patch), and came before the catch-up | 10,373 | 2,550 | Paid |
| The same, but they came during it | 7,983 | 0 | Paid |
| No request takes memory from waiting reads or their connections | 10,373 | 0 | Refused |

The first rule passes the known issue's test, but doesn't help holders who already wait. It also breaks the promise of 10,000 waiting holders in every such catch-up, even where nobody sends a large batch.
The second lets holders who only wait keep a gateway's atomic batch out for a whole catch-up, and fails `TestTheLargestBatchGetsItsTurnInAFlood`.
Letting holders and banks take the memory too would end K43, but one customer could then end thousands of others' waits at will, as [a trial](K43.md) showed.

A real fix must find about 40 MiB, in the sums or in the four copies of a request. That was not tried.
