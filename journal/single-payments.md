# Single payments: the trail, reconnecting holders, and a 400

A model did this work and wrote it up. Unless they are called rough, timings were taken in turns on 32 quiet cores.

## What the audit trail cost

`bench capacity --outposts 1 --batch 1 --payments 400000` had fallen from 96 to 79 thousand a second. It pays with an operator's token, so each request makes a record.
A profile of the leader was flat, since the leader's CPU is not the limit. 512 callers each wait for a command, and only two commands are in flight. So the rate is set by how long one command takes to be written, applied and confirmed.

We built each suspect with a switch, and timed them all in one call. The switches are at f6ec3c32, and those of the next table at 3e3f177e.

| Build | Thousand a second | The leader's CPU, s | Its apply loop, s | Median call at the leader, ms |
|---|---|---|---|---|
| 09e19816 | 108, 115, 116 | | | |
| With the trail as it was | 75, 76, 78 | 61 | 1.6 | 4.8 |
| Records with no copies | 77, 82, 81 | 58 | 1.4 | 4.5 |
| And with no request in the act | 92, 88, 92 | 55 | 1.3 | 3.8 |
| No trail at all | 97, 96, 97 | 53 | 0.9 | 3.4 |

So the trail was the whole fall, and **most of its cost was bytes in the log.** The act repeated the request in protobuf beside the row that says the same, so a payment took about 130 bytes there in place of 40.
That is over the 8 MiB a second up to which the log [fills its next segment](raft-log.md), so each sync was slower too. The next table times that apart.

| Option | |
|---|---|
| Leave a single payment's fields out of the trail, as a batch's rows are | It is the fourth row above. A refused payment makes no entry, so nothing would say what it was |
| One record for all of a token's payments in a command | Not built. A record would no longer be a call, and would have no request either |
| **The log has the row once, and the record keeps that row** | Chosen. A reader turns the row back into the request, so an auditor sees the same fields. A record takes 100 bytes in place of 148 |

In the apply loop, `go test ./internal/ledger -bench 'Payments$/128' -acts` took 3.4 µs a payment against 1.9 with no record, with eight more allocations. With no copies it took 2.7, with one more. Those are single rough runs.

A second call timed the chosen design, and then followed the limit to the commands in flight.

| Build | Thousand a second | Commands, thousands |
|---|---|---|
| 09e19816 | 105, 107, 110 | |
| The request still in the act | 80, 75, 79 | 3.6 |
| The same, with the log's segments always filled | 86, 81, 85 | 3.6 |
| The row in the record | 88, 82, 89 | 3.7 |
| **And four commands in flight, if the next has 64 batches** | **98, 94, 94** | 5.2 |
| Eight in place of four | 85, 95, 97 | 6.3 |
| No trail, and two in flight | 98, 93, 95 | 3.8 |

So a record still costs about 8%, and the further commands make that up. Below 64 waiting batches the pace is as it was.
The rest of the gap to 09e19816 is [net/http's](net-http.md#the-trade): a payment takes 135 µs of the leader's CPU, of which the trail has about 6 and system calls about a fifth.

`bench steady --duration 6s`, with five outposts and two commands in flight, had medians of 2.96, 3.44 and 2.84 ms against 2.65, 2.72 and 2.66. **That is 1.11 times, where the limit is 1.1.** We did not time it with four in flight, or on a starved host.
With no collection in the replica the rate did not rise. Collecting only at the memory limit gave 84, 85 and 86 against 77, 82 and 81, but then one long collection held payments up for 150 to 200 ms as holders came back.

## Payments while holders reconnect

`bench holders --tls` gave payments a p99 of over 100 ms while 10,000 holders came back. We suspected the replica's collector, whose limit follows its callers only ten times a second. That guess was wrong.
The payers share a process with the holders, and **the wait was that process's own collection.**

| `--duration 1s`, three runs each | p99 at the payers, ms | p99 inside the replica | The load generator's p99 wait for a core |
|---|---|---|---|
| 09e19816 | 109, 112, 95 | | |
| This build | 135, 120, 111 | 8, 12, 10 | 42, 34, 34 |
| No collection in the replica | 168, 130, 126 | 12, 7, 9 | 50, 29, 34 |
| Four handshakes at once in the replica, in place of eight | 72, 194, 149 | 9, 8, 8 | 34, 42, 42 |
| **No collection in the load generator** | **14, 12, 10** | 9, 8, 7 | 2, 1, 2 |
| None in either | 10, 12, 9 | 6, 8, 6 | 1, 1, 1 |

So the floor is about 10 ms, and the replica is at it. The benchmark now puts its own collection off until the holders are back. **That mends a measurement, and makes no replica faster.** Earlier figures for this phase can't be compared with later ones.
`bench holders --tls --duration 4s` then gave 11, 22 and 21 ms.

## A 400 for a sound payment

A storm once saw net/http answer 400 just as a replica resumed from a pause of 0.4 s. Its wait for headers is 10 s, so that wait had seemed an unlikely cause.
But on a new connection it counts from the accept, and the Go client keeps a connection that it has dialled and then not needed. net/http also reads only 14 bytes at first, to look for HTTP/2's preface.
If the wait ends during the pause, that read can succeed and the next one fail, so net/http judges `POST /meridian` as a whole line.

We opened 300 connections, paused the replica after 9.8 s, sent a payment on each, and resumed it 0.4 s later.

| | Got a 400 | Closed, for the client to try again | Paid |
|---|---|---|---|
| 17dd6899 | 151, 152, 193 | 136, 93, 99 | 13, 55, 8 |
| Now | 0, 0, 0 | 224, 281, 294 | 76, 19, 6 |

The first fix closed a connection whose wait ended after it had counted some text. Reading net/http found three more ways to the same answer: a wait that ends after a first `P`, which might have begun the preface;
one that ends in a line that came with the request before; and a TLS connection that never finds room for a large record. One rule now covers all four. A read that fails before a request's headers have ended closes the connection, unless the caller has ended its input.
net/http's other 400s depend only on what the request says.
