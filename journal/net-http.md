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
| Counted as | 54 | 64 | 86 | 97 | 31 |

So 10,000 holders need a GiB. A replica with no `memory` setting has that GiB beyond the old 512 MiB, and only callers' parts may use it. The collector gets it only as callers take it.
A setting means what it did, so nobody's accounts lose room.

| Peak MiB in `lab/flood`, one run each, without and with TLS | `memory = "512 MiB"` | The default, 1,536 |
|---|---|---|
| Every lane full at once | 450, 449 | 1,469, 1,469 |
| Unread answers, and headers that never end | 429, 416 | 1,119, 1,246 |
| 11,000 holders over HTTP/2, of whom over 2,200 or 10,700 are kept | 389, 410 | 913, 1,094 |
| Six gateways' bursts of 4,000 payments | 328, 293 | 352, 324 |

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

We left out the case of too many streams. It opens 131,073 and gives none a window, so the replica stops reading, and h2spec then waits in a write with no time limit.

## Wrong guesses

- We expected the server to be the cost. The first prototype's slow acknowledgements came from the client.
- We dropped the handshakes' line from both ends, whose gain had never been shown, and put it back. Without it a payer's new connection waits behind a whole crowd.
- An answer must be flushed before its handler returns. Otherwise it waits for its window unpaid, the connection is not read, and the frame that would give the window is behind the unread requests.
