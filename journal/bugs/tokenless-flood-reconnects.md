# A flood with no token keeps new payers out

**It is not fixed, and no fix was tried, for lack of time.** The manual promises that single payments always have room.

A model that tested [K29](K29.md) and its neighbours saw 3,500 TLS connections with no token cut 4 of 5 payments, once, on a very busy machine.
Another model repeated it on a real replica with a limit of 4,096 open files, which has room for 2,048 connections. Each of 3,500 callers asked for `/readyz` every 300 ms.
Each payment had a new connection and one attempt, for which the Go client dials for 2 s. Each row is one run on a shared machine, whose load was not recorded.

| The flood | Paid, of 8 | The others |
|---|---|---|
| None | 8 | |
| Stays away once it is cut | 7 | `unreachable` |
| Reconnects once it is cut | 0 | `unreachable` |

In each run, five more payers dialled with no time limit and paused for 1.5 s before their request. All got HTTP 200. So these runs showed delays, and not the tester's cuts. Retries and a higher limit on files were not tried.

## Causes

These come from reading the code. Two have a test in fake time that is expected to fail. We did not trace which of them the real runs met.

| Cause | Test |
|---|---|
| New connections are held back so that they don't displace young ones. A flood that reconnects is always young, and a payer queues behind it | `front.TestKnownIssueSlowHeadersOnNewConnectionsSlowOthers` |
| A full replica closes a connection that has shown no token for a second, and prefers one that has asked for nothing | `gate.TestKnownIssueAFloodWithNoTokenCutsAPayerOnASlowLine` |
| There is memory for only about 1,000 connections to [give way](tokenless-flood-stops-handshakes.md) | None. In a draft, 211 of 1,200 never gave way. It depended on the scheduler, missed in one of ten runs under the race detector, and was dropped |

The first two pull against each other: more time for a new connection makes the queue slower. Sharing the places by callers' addresses is left to try, and would not help behind a proxy.
