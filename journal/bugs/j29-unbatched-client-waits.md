# A client that doesn't batch waited 2 s for a failover of half a second

**Found by** a model, while it measured [sick machines](../sick-machines.md#healing-a-cut). It had no test.

**How it showed.** Three production replicas with TLS, and one Go client with `NoBatching` that paid 4,000 times a second, all on four cores of a busy host. The leader was paused. Answers resumed after 0.45 s, but the longest wait was about 2 s.

**Cause.** Some 2,000 calls then wait for a connection to the new leader. Each left the queue every 40 ms to ask whether it should give up, and rejoined at the back. So they were served in no order, and some lost again and again to calls that had only just been made.

**A wrong guess,** ours and the journal's before us, was that the handshakes were the cause. With 2 dials at a time in place of 32 there were under half as many, and the wait was no shorter.

**Fix.** A timer asks, and the call keeps its place. A follower that forwards calls uses the same code.

| The longest wait after a pause, s | Runs |
|---|---|
| Before | 1.9, 1.1, 1.9, 1.3, 2.0, 2.2, 2.1 |
| After | 1.2, 1.1, 1.3, 1.1, 0.9, 1.0 |
| After, with 4 dials at a time | 1.0, 1.1, 1.2, 0.8 |
| A client that batches, at 6,000 a second | 0.56 |

What is left is the election, and then the time that those cores take over 2,000 calls and their connections while 4,000 more come each second. We kept 32 dials, since a distant client needs them.
At 6,000 single calls a second these cores were overloaded before any fault.

The two other waits of that item, at the healing of a cut and of 1,130 ms for one pause, were each seen once and were not looked for again. In some 30 pauses here, answers resumed within 0.53 s.

**Test.** `rpc.TestCallsGetConnectionsInTheOrderInWhichTheyCame` fails without the fix. The wait of about a second that is left stays a known issue. `rpc.TestKnownIssueEachCallOfABurstCostsAHandshake` shows the connections that are part of it, and no test shows the time.

Payments have [since been given a shared connection](../failures-at-peak.md#handshakes), which ended that known issue.

**Cost.** A goroutine for each call that has waited over 40 ms for a connection.
