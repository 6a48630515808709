# The API: what a call costs, and how a client finds a new leader

## The problem

Three replicas and the load share 16 cores. At 100,000 single payments a second that is 160 µs of
CPU for each, for everything. The first version, stock Connect over net/http on both sides, took
245 µs before the ledger had done anything.

Figures are from `BenchmarkPay` and `BenchmarkPayBatch` in `internal/service`: client and server in
one process on 12 threads, over a scripted node that takes 1 ms, with 512 callers or batches of
8,000. CPU is that of both sides. The 32-core machine was shared, so the load average is noted, and
CPU time is steadier than rates. Each figure is one run unless a range is given.

## Single payments

| | CPU a call | Allocations | Calls a second | Load |
|---|---|---|---|---|
| net/http client, HTTP/2 | 417 µs | 206 | 21,000 | 7 to 15 |
| net/http client, HTTP/1.1 (874f60f) | 245 to 249 µs | 180 | 42,000 to 43,000 | 2 to 15 |
| The same with `GOGC=800` | 178 µs | 180 | 66,000 | 7 to 15 |
| Our HTTP/1.1 client (bb782eb) | 104 µs | 65 | 98,000 | 7 to 15 |
| The same, later | 108 to 120 µs | 68 | | about 200 |
| And express connections (e324b4d) | 55 to 64 µs | 18 | | about 200 |

HTTP/2 should have won by sharing writes. In net/http it lost, and we did not profile why; it was a
one-line change that was never committed. The profile of HTTP/1.1 showed no single hot spot: two
goroutines for each connection in the client, header maps on both sides, and the collector.

So `rpc.Peer` writes the request and reads the response on the caller's goroutine. Socket deadlines
stand in for the timers and contexts that each attempt had. It is about 500 lines that we own, and it
knows nothing of HTTP proxy settings or redirects.

On a real leader, net/http's connection goroutines then took 71% of the CPU, and our handler with
the node's `Submit` only 10%. An express connection took the socket over from net/http and read
one fixed shape of request. We did not try a stream of payments or a protocol of our own. Either
would be cheaper still, but a payment would no longer be one standard request, and a proxy or a stock
server could not take it. Each express request passed the same admission and handler as any other.

`bench capacity --outposts 1 --batch 1` on 16 cores, in pairs taken one after the other:

| Load | Without express | With |
|---|---|---|
| 231 to 234 | 12,100 | 20,100 |
| 174 to 196 | 26,700 | 44,600 |

Express connections have since been [deleted](shares.md#the-express-path). That cost a quarter of the rate of single
payments on 16 cores, from 117,000 a second to 88,000, and raised user CPU from about 51 µs a payment to 87.
A client that still sends their header is served as ordinary HTTP, as `TestTheOldExpressHeaderIsServedAsOrdinaryHTTP` shows.

Stock clients still pay the full price: 215 µs a call for JSON and 219 for gRPC, at a load of about 100.

## Batches

| | CPU a payment | Allocations a batch | Load |
|---|---|---|---|
| The protobuf library's reflection (not committed) | 2,176 ns | 56,241 | 7 to 15 |
| vtprotobuf, strings that point into the body, all rows in one slab | 1,011 ns | 206 | 7 to 15 |
| The same with our client | 973 ns | 92 | 7 to 15 |
| Stock gRPC client | 1,154 ns | 24,347 | about 120 |
| JSON | 14,045 ns | 432,339 | about 120 |

We stopped there for protobuf. In a profile of a real leader at 2.2 million a second, the API was 30% of the CPU.
Outcomes, reasons and accounts stay strings in the schema, since they are the words that people read
in JSON and they cost no allocation this way. vtprotobuf doesn't check UTF-8, so the ledger's own
check of memos is the one that counts. Counting the rows before decoding them also keeps 16 MiB of
empty rows from becoming a gigabyte of structs.

Verifying a token takes 10,900 ns, and 42 ns from the cache.

## JSON batches, and the other paths that no scenario times

On six cores of a host at a load of 25 to 30. Reads are medians from one client, on the reference network.

| | 60,000 entries | 20 million |
|---|---|---|
| `GetBalance`, and `GetPayment` by a recent key | 0.4 ms | 0.4 ms |
| `GetPayment` by any id | 0.4 ms | 1.7 ms |
| First page of a statement: the busiest account, an ordinary one, a new one | 0.4 to 0.5 ms | 0.7, 8.2 and 0.9 ms |
| A past balance of the same three | 0.8 to 1.1 ms | 45, 4.6 and 3.5 ms |
| A settlement between two positions | 1.2 ms | 4.6 ms |
| `verify`, five histories, the whole command | 0.08 s | 5.8 s |

A single payment cost 25 µs of CPU with our client, 93 as JSON and 135 as gRPC, both sides counted.
The server's JSON codec is 3% of a profile of the last two, so there was nothing cheap to gain.

The widest gap was a JSON batch, at 17 times protobuf. protojson works by reflection on descriptors, and
allocates for every field. The first release sent batches through plain structs and `go-json-experiment/json`,
and left to protojson whatever those didn't fit. Three runs each, in turn:

| ns a payment | protojson | Plain structs |
|---|---|---|
| Reading, `BenchmarkJSONBatch` | 1,490 to 1,530 | 550 to 590 |
| Printing | 1,120 to 1,370 | 280 to 300 |
| CPU of both sides, with a stock client that uses protojson | 6,550 to 6,950 | 4,220 to 4,310 |

Most stock clients ask for gzip, which the benchmarks turn off. We expected its fastest level to help
batches, and it made no difference. A page of history came 30% sooner and 42% larger, so we kept the default.

## Deleting the second JSON path

The plain structs repeated the schema by hand, and rested on an experimental library. They were to go
unless JSON batches then fell below 100,000 payments a second.

We ran one outpost of three replica processes on six cores, with fsync and tokens. A script sent prepared batches of 8,000
to the leader without gzip, and counted the accepted answers: 240,000 payments one batch at a time, then
960,000 with four in flight. The builds took turns, on a 32-core host at a load of 38 to 57, which about
doubled protojson's times above. CPU is that of all the outpost's processes.

| | Runs | Four in flight, a second | CPU a payment | One at a time, a second | CPU a payment |
|---|---|---|---|---|---|
| Plain structs | 6 | 498,000 to 725,000 | 6.5 to 7.9 µs | 177,000 to 215,000 | 8.3 to 11.0 µs |
| protojson, after a walk over `encoding/json`'s tokens | 3 | 227,000 to 257,000 | 17.4 to 17.9 µs | 72,000 | 19.5 to 21.3 µs |
| protojson, after our own scan (chosen) | 3 | 297,000 to 365,000 | 11.7 to 13.6 µs | 89,000 to 98,000 | 15.8 to 17.0 µs |

So the deletion cost about half the rate, and 5 to 6 µs of CPU a payment. We judged it with several batches in flight,
as `bench capacity` does, and that is three times the bar. A caller that sends one batch at a time was just under it on this busy host.

Something must still read the text before protojson, which takes `"12.00"` for 12 and builds every row of an
oversize batch. We expected the standard library's tokens to be cheap enough for that. They more than doubled the time to read
a batch, from 4.1 µs a payment to 9.3. So we scanned for strings, braces and colons ourselves.

## JSON without reflection

Banks that don't use Go send JSON, and a prototype cut the leader's CPU for their batches by 68%. So the four messages of `Pay` and `PayBatch` left protojson again.
This time there is no fallback, and so no second path: each message has one reader or printer. They use `jsontext`, the tokenizer behind Go's `encoding/json/v2`, which also replaced our scan.
Strings point into the body, and rows share one allocation, as in protobuf. The schema is repeated by hand, so a property test draws messages from its descriptors, damages their text, and compares with protojson.

| `BenchmarkJSONBatch`, ns a payment, one run at a load of 38 | protojson | Now |
|---|---|---|
| Reading | 2,974 | 452 |
| Printing | 2,724 | 106 |

## Failover

A client that polls for the new leader adds its polling interval to every failover. Here a follower
holds a write for up to a second, looks for a leader every 2 ms, and forwards it. A killed leader
resets its connections, so the client is waiting at a follower before the election ends. A paused
leader resets nothing, and a timeout short enough to escape it would also fire on a slow disk. So a
slow call only makes the client ask the other replicas who leads, and it is abandoned only if they
name someone else.

That rule was too eager at first. A test on a busy machine got two tokens from one `IssueToken`: its
call was at a healthy follower, the survey named the leader, and the client sent it again. A target
that names the same leader is now left to finish, and `IssueToken` takes a key.

With real processes, 32 callers, five faults of each kind, and a load of 70 to 90:

| Leader | Longest gap in answers | From a follower naming the new leader to the next answer |
|---|---|---|
| Killed | 20 to 80 ms | 2 to 6 ms |
| Paused | 413 to 526 ms | 6 to 82 ms |

Three things turn a plain "unavailable" into "unknown", and each has a cure:

- A server that answers before reading the body resets the connection. Admission discards the body first.
- A pooled connection to a replica that died earlier takes the write. One that has been idle for
  10 ms is checked before use.
- The last retry is held for an election and cut off by the caller's deadline. The client doesn't
  begin it.

The client asks who leads once a call has taken 80 ms. It leaves an attempt in which no byte has moved for 5 s, and gives the next twice as long.
A connection gets 2 s to open, doubling up to 8 s, since a far outpost looks like a dead one. Once `Locate` says that a replica is `crowded`, a call that waits
for news stops asking who leads. Such a call leaves a paused replica only 5 s after its `wait`.

A bad certificate, `bad_token`, or a response that no replica wrote may be the fault of one address. So the client tries all the others before it blames the request.
Once the outpost has answered this client, every address must refuse, or the call is `unavailable`. Payments that the client gathered into a request that proves too large are sent again in halves.

## Feeds

Feeds are calls that can be held, and the streams are loops over those calls. The Go client uses the
calls, so feeds get failover and a fresh check of the token at each page with no code of their own,
and curl can follow one. The price is a seek for each page. The history keeps a point every 16,384
positions, so full packed pages read from the start need no replay. One reader got 4.8 million
entries a second packed and 600,000 as rows, at a load of about 70.
