# A flood with no token keeps new payers out

**Partly ended** when [the server moved to net/http](../net-http.md). Slow headers hold no new connection back, and every busy connection takes turns, so the first and the last test of the table below are ordinary ones now.
What is left is a flood that outnumbers the connections, or that keeps making handshakes (`front.TestKnownIssueACrowdThatKeepsShakingHandsSlowsOthers`). The rest of this page is from before that.

**Two attempts had failed.** The manual promises that single payments always have room.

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

These come from reading the code. Each has a test in fake time that is expected to fail. We did not trace which of them the real runs met.

| Cause | Test |
|---|---|
| New connections are held back so that they don't displace young ones. A flood that reconnects is always young, and a payer queues behind it | `front.TestKnownIssueSlowHeadersOnNewConnectionsSlowOthers` |
| A full replica closes a connection that has shown no token for a second, and prefers one that has asked for nothing | `gate.TestKnownIssueAFloodWithNoTokenCutsAPayerOnASlowLine` |
| There is memory for only about 1,000 connections to [give way](tokenless-flood-stops-handshakes.md) | `front.TestKnownIssueBusyConnectionsTakeNoTurnsOnceOthersHaveTheMemory`. It takes that memory itself, since a draft with 1,200 connections depended on the scheduler |

The first two pull against each other: more time for a new connection makes the queue slower.

## Sharing the room by address

A third model [coded this](tokenless-flood-reconnects.attempt.patch). While the room is full, a new connection is closed at once if its address has most of those that have shown no token. So the flood forms no queue.
It ran the flood above against a real replica, from loopback addresses. Each cell is one run on 32 cores with a load of about 130.

| The flood comes from | Paid before, of 8 | With the attempt |
|---|---|---|
| One other address | 0 | 8, in 24 to 358 ms |
| The payer's address, as behind a proxy | 0 | 0 |
| 3,500 addresses | Not run: the replica's port was taken | 1 |

It also harms honest callers. In fake time, 1,000 callers with tokens came at once from one address, to a room for 400, and each took 200 ms to send its request. All are served today, and only 400 were with the attempt.
That is any crowd behind a proxy after a restart, so it was not kept. Until a connection is read, nothing tells it from the flood's. Holding such connections unread takes the open files that have run out.

## Busy connections

We let a connection that finds no memory to give way count its buffer among the connections' own (`Connection.Grow`). The marked test then passed, with 986 turns in 1,000 calls against 5.
But that room is made by closing idle connections. In fake time, 3,000 busy connections with no token closed 2,563 of 20,000 payers' idle ones, where today they close none. So it was not kept.
