# The API on net/http

A model did this work and wrote it up. It replaces the server of [front.md](front.md) and the HTTP/2 client of [shared-connections.md](shared-connections.md). Commit 62eba6a5 has both, with the crash fixed.

## The problem

Our own HTTP/2 server stopped a replica on one malformed frame with no token: its decoder of headers had no function to emit to before the first good block.
It had had dozens of bugs, and what it bought was speed at 250 times the brief's load, and holders that wait in 7 to 14 KiB.
The question was whether net/http could be held to a replica's `memory`, and to 40,000 single payments a second, 1.3 million in batches, and today's median acknowledgement.

## Bounding net/http

net/http bounds one connection, but not all of them together. It keeps memory for a request before any handler sees it, and for an answer after the handler has returned.
It also answers some bad requests itself, and such an answer can wait for a window with no hook at all.

| Option | Why not, or why |
|---|---|
| A low limit on streams, and count each connection at its worst | Not built. A gRPC channel is one connection, and a token may have 7,300 feeds. Even 250 streams make 4 MiB for each holder |
| Count the bytes that a connection has sent | Not built. Twelve bytes make a stream of 16 KiB, so any allowance that fits a request also fits a thousand streams |
| x/net's server, with a write scheduler that counts | Not built. It needs a server for each connection, and is a second copy of the code that net/http has |
| Close connections once the heap is too large | Not built. Nothing says which to close |
| Follow the frames' headers, and stop reading a connection while what it has begun has no room | Chosen |

`front.tally` reads the nine bytes that begin each frame, and the number in a connection's WINDOW_UPDATE. From those it knows the open streams, the unread bodies and the largest frame.
It changes no byte and judges none, so a mistake in it is a wrong count, and the governor's measurement of the heap is behind that. For HTTP/1 it counts the lines of the headers.
To see plain text, `front` runs TLS itself and hands net/http the result.

One rule replaces the laggards, the quiet and the warm connections: **a connection pays for what net/http keeps for it, until a call's slot does.**
To take one request at a time it may displace an idle connection. It reads further ahead only in spare memory.

A waiting read is now a goroutine in a loop. That deleted the parking of calls, the second run of each handler, and the lobby's scheduler. Three semaphores keep its fairness: for all tokens, for one token, and for one token on one connection.
The pacing of tokens stays, since the manual states its rates and [the plain design lost](shares.md#a-plain-design-which-lost).

## Memory

| KiB of heap and stacks for a waiting holder | HTTP/1 | With TLS | HTTP/2 | With TLS | One more on a connection |
|---|---|---|---|---|---|
| Our server | 7 | 13 | 8 | 14 | |
| net/http | 43 | 50 | 61 | 70 | 28 |
| Counted as | 54 | 64 | 86 | 96 | 31 |

So 10,000 holders need a GiB. A replica with no `memory` setting has that GiB beyond the old 512 MiB, and only callers' parts may use it. The collector gets it only as callers take it.
A setting means what it did, so nobody's accounts lose room.

| Peak MiB in `lab/flood`, one run each, without and with TLS | `memory = "512 MiB"` | The default, 1,536 |
|---|---|---|
| Every lane full at once | 446, 453 | 1,470, 1,469 |
| Unread answers, and headers that never end | 425, 400 | 1,065, 1,201 |
| 11,000 holders over HTTP/2, of whom about 2,500 or 10,800 are kept | 399, 414 | 909, 1,239 |

Waiting reads now leave room for the largest request. So no request takes memory back from them, and `Claim` and `Recall` are gone. That ends [K36](bugs/K36.md), and [K43](bugs/K43.md) at the default.
The price is that with a setting, a gateway's largest batch is refused while the ledger itself is short of memory, where it used to end waits.

## Speed

The first prototype used net/http's client connections for every call. It ran in turns with our own server and client, on 32 cores whose host was busy, most of all in the first round.

| Three rounds | Our server and client | The first prototype |
|---|---|---|
| `capacity --outposts 1 --batch 1`, thousand a second | 38, 55, 76 | 13, 65, 74 |
| `capacity --outposts 1`, million a second | 1.04, 1.15, 1.28 | 0.86, 1.41, 1.26 |
| `steady`, median acknowledgement in ms | 6.9, 4.4, 3.9 | **683, 6.8, 10.8** |

So the rates were within reach, and the median was not. A call changed goroutine four times in the client, so calls over HTTP/1 went back to their caller's goroutine.

**The design that we kept meets the three targets.** These runs were in turns on a quiet host, and all verified. The new build has the round's other changes too.

| Three rounds | Target | 09e19816 | net/http, at 99bf0e41 |
|---|---|---|---|
| `capacity --outposts 1 --batch 1 --payments 400000`, thousand a second | 40 | 104, 110, 110 | 96, 96, 98 |
| `capacity --outposts 1 --payments 12000000`, million a second | 1.3 | 1.40, 1.46, 1.51 | 1.48, 1.43, 1.47 |
| `steady --duration 8s --outposts 3`, median acknowledgement in ms | 1.1 times | 2.54, 2.57, 2.55 | 2.64, 2.51, 2.43 |
| Its p99 | | 5.5, 5.4, 5.3 | 5.7, 5.5, 5.1 |
| CPU seconds of a whole round | | 292, 283, 280 | 355, 357, 346 |

Before that, it ran in turns with our own server while the host made its cores wait longer than they ran, and there both missed every target.

| Three rounds | Our server and client | net/http, at 81efa3cc |
|---|---|---|
| `capacity --outposts 1 --batch 1`, thousand a second | 27, 51, 68 | 38, 28, 27 |
| `capacity --outposts 1`, million a second | 0.66, 1.08, 1.20 | 0.96, 0.81, 1.05 |
| `steady`, median acknowledgement in ms | 65, 17, 128 | 20, 90, 43 |
| CPU seconds of a whole round | 413, 381, 368 | 439, 436, 418 |
| Largest replica in the run of batches, MiB | 437, 431, 437 | 434, 434, 432 |

The rest are rough local timings, on six cores of a busy machine, and single runs unless they list several.

| | Our server and client | net/http |
|---|---|---|
| CPU of a single payment over a scripted ledger, both sides, µs | 72, 74 | 103, 103. With net/http's client, 121 |
| `steady --outposts 2 --speed 30`, median in ms, in the three rounds that were not starved | 3.5, 3.9, 1.7 | 2.3, 3.1, 2.1 |
| Payments' p99 beside 10,000 holders on TLS at a follower; at the leader, ms | 8; 23 | 9; **157** |
| Others' p99 beside a gateway's idle feeds, and alone, ms | 10, 10 | 12, 12 |
| The same beside its single payments | 29, 10 | 9, 11 |

We think that the slow payments beside holders at the leader come from collections, which now scan 20,000 stacks. We did not trace it.
Of 13 habits of a careless holder, two took others' p99 past three times its value alone: refused batches, to 6.4 ms from 1.6, and single payments, to 5.6 from 1.7. The p99 alone ranged from 1.6 to 8.5 ms in that run.

## The trade

We gave up about 30 µs of CPU for each single payment, and five times the memory for each waiting holder. In return no parser on the public port is ours, and the code is 2,400 lines shorter.
That is less than we had hoped. `front` still has 1,100 lines, since net/http bounds nothing across connections, and the pacing of tokens is as long as it was.

## What was dropped

| Part | What it gained, in rough local timings | Verdict |
|---|---|---|
| Our JSON readers and printers | A batch's row took 0.85 µs, and takes 9.1 with protojson | Dropped. One core still does 110,000 rows a second. The check of amounts stays, since it is a rule |
| The bypass of Connect's HTTP layer | 7% of single payments in one run, and nothing in another, [when it was built](shared-connections.md) | Dropped |
| Shared HTTP/2 connections for every concurrent payment | 12% of single payments, in the same runs | Dropped. net/http's client still shares one for a burst that would wait for TLS handshakes |
| Our parser of HTTP/1 responses | | Dropped for `http.ReadResponse` |
| Calls over HTTP/1 on the caller's goroutine | See the first prototype above | Kept |

## Outside clients

h2spec ran against a real replica, with and without TLS: 139 of 144 passed, one was skipped, and four failed. Our server had failed four, and crashed on another.

| Case | Why it fails |
|---|---|
| An invalid preface | The port serves HTTP/1 too, so it answers 400 before it closes |
| A setting given twice in one frame | net/http refuses that |
| A `Connection` header, and a `TE` other than `trailers` | net/http answers 400, where h2spec wants a reset |

grpcurl listed the service, paid, read a balance, got an error's details and followed a feed. curl got its 401 in all of 80 tries, with both versions of HTTP and bodies of up to 3 MB.
The sixth release's Go client made 30,000 verified payments, and the rolling upgrade from that release passed.

In h2spec we left out the case of too many streams. It opens 131,073 and gives none a window, so the replica stops reading, and h2spec then waits in a write with no time limit.

## Wrong guesses

- We expected the server to be the cost. The first prototype's slow acknowledgements came from the client.
- We dropped the handshakes' line from both ends, whose gain had never been shown, and put it back. Without it a payer's new connection waits behind a whole crowd.
- While memory was short, the first version made room for an HTTP/2 request by closing idle connections, its own among them. We found that by reading. A small reserve now comes first.
- An answer must be flushed before its handler returns. Otherwise it waits for its window unpaid, the connection is not read, and the frame that would give the window is behind the unread requests.

## What a review found

Another model reviewed this work. Each fault has a test that failed before its fix.

| Fault | Cause | Test |
|---|---|---|
| Behind a proxy that sends a 100, 102 or 103, the Go client gave each later payment the answer of the one before | `http.ReadResponse` returns an interim response as a whole one, so the connection was used again with the answer unread. Our own parser had closed it. The Python client had this fault already, for a 102 or 103 | `rpc.TestAnInterimResponseGivesNoCallAnothersAnswer`, and its twin in Python |
| 8,000 stalled requests with no token took a replica to 619 MiB of its 512, and to 1,711 of the default 1,536. It now peaks at 422 and 751 | Declared trailers and a query's parameters become maps of thousands. And a request stopped counting when its handler returned, though net/http keeps it while it skips the body | `flood.TestStalledRequestsWithLongListsStayWithinMemory` |
| One connection with no token could count as 10 MiB and more, and close idle ones to have it | The lines of a skipped body counted as headers. So did every `OPTIONS *`, which net/http answered with no handler | `front.TestNoRequestMakesAnHTTP1ConnectionCountAsMuchMore` |
| A bank's waiting feed went through the same entries at each look, and gave up at half a million | Its place used to advance because the handler was run again | `service.TestAWaitingFeedGoesThroughOthersEntriesOnlyOnce` |
| Feeds that always had news starved the other waits of their connection | A feed left its line only to sleep | `admission.TestFeedsThatAlwaysHaveNewsLeaveTheOthersOnTheirConnectionATurn` |
| HTTP/2 headers could stall beyond the documented 10 seconds | net/http has no limit of its own for them | `front.TestHeadersThatNeverEndCloseTheirConnection` |
| A bad JSON batch of 8 MB got an error of 35 MB | protojson repeats the field | `service.TestAnErrorDoesNotRepeatAHugeField` |

These held, on real processes:

- We sent 186 odd requests to the sixth release and to this one: amounts, nulls, repeated and unknown fields, cut bodies and limits. No request paid at only one of them. An unknown `Expect` now gets 417, and a blank line before a connection's first request gets 400.
- The sixth release's Python and TypeScript tests passed, and its `bench failover` and `bench capacity --batch 1` verified, with one, two and three new replicas.
- Of 22,664 single attempts during kills and pauses, only five were told that they had no effect, and none of those was paid. Every tenth accepted one was looked up, and had its id.
- A revocation ended feeds, waits and uploads over both versions of HTTP, at each replica.
- A deliberate panic of the ledger now stops the process even on a handler's goroutine. None of about 30,000 random or overlong requests reached one.

One thing is weaker than it was. A token whose connections are not read keeps 16 woken reads on each, where it kept one, within its own share.

A storm once saw a sound payment get a 400 that was not Meridian's, just as paused replicas resumed. We did not reproduce that. We did find that net/http answers 400 if its wait for headers ends in the middle of a line, and such a connection is now closed.
That wait is 10 s and the pause was 0.4, but [a new connection explains that](single-payments.md#a-400-for-a-sound-payment).

Over HTTP/2, a request that declared thousands of trailers counted as less than it took until its 431 had been sent, and a caller that read nothing could hold that up. Such a request now ends its connection
(`front.TestTooManyDeclaredTrailersEndAnHTTP2ConnectionThatIsNotRead`).
