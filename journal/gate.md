# One gate, with fixed slots

A model wrote this, and made the measurements, on 4 cores of a busy 32-core host.

## The problem

Admission had seven pools, a budget that followed the heap, reserves and a right of way. Each had been added for one flood, and none of them bounded what net/http keeps outside a handler.
A dozen HTTP/2 connections with no token [took a replica to 1,069 MiB](bugs/unread-answers-pass-memory.md). Dozens could make `/metrics` answer 503, and one slow reader kept every large call out.

## What no handler can see

In Go 1.26's net/http, an HTTP/2 answer keeps its goroutine after the handler has returned, until the caller gives it a window. A request with illegal headers is answered with no handler at all.

| Option | Why not, or why |
|---|---|
| Flush each answer in its handler, and refuse with headers alone | It misses net/http's own answers, and a caller that doesn't read its socket, where even headers wait |
| Close the connection with the oldest unsent answer | Tried earlier, and undone: a count can't tell a hostile caller from a replica that is behind |
| A low limit on streams | It is for each connection, and a gateway's feeds would hold up its payments |
| Our own HTTP/2 server | Far more to get wrong |
| Count streams by their frames, between the socket and net/http | Chosen: package `front` |

A stream is uncovered until its handler has found it a slot. A connection may have two such streams, and borrow up to 30 of a shared 256. Beyond that it is not read.
We had thought that not reading would deadlock, since window updates wait too. It doesn't, because a refusal is headers alone and needs no window, so uncovered streams drain by themselves. No connection is closed.
A slot is released when its stream's last frame is written. To tell a handler its stream, `front` appends one HPACK literal to the request. A CONTINUATION frame for that would have turned a 431 into a dead connection.

Reading the source for this showed three more holes that need no token. We fixed them, and did not measure them first.

- 20 KiB of HTTP/1 headers can be 4,000 fields, which take about a hundred bytes each while net/http waits for their end. Now 100 fields are the limit, also behind a pipelined request.
- A caller that pings and doesn't read queues 10,000 replies. Now 128 frames are read for each write.
- Four unread scrapes held all of promhttp's places, each with a gzip writer. Now scrapes share a page, made at most ten times a second.

A call that needs no token needs no slot either: its connection is counted as large enough for one. So nobody can take the room of `/metrics` or the console.

## Lanes

| MiB, with the default memory | |
|---|---|
| Connections | 104 |
| `general`: any call. A line for long ones | 96 |
| `waiting`: feeds and other reads that wait | 75 |
| `pages` | 48 |
| `payments`, `reads`, `commands`, `stops`: short calls of light tokens and operators | 12, 8, 1, 1 |
| `tokenless`, `watches`, and what their calls can take beyond a slot | 27 |
| Borrowed streams; pages that have no slot yet; copies of the metrics | 18; 56; 9 |
| In all | 455 |

A lane is a `semaphore.Weighted`. Slots are 24 KiB, 48 KiB, or multiples of 128 KiB, and nothing overdraws a lane. These are the measurements behind the sizes, of heap and stacks with 800 callers:

| KiB each | HTTP/1 | With TLS | HTTP/2 | With TLS |
|---|---|---|---|---|
| An idle connection | 20 | 24 | 40 | 52 |
| With a waiting feed | 38 to 44 | 47 to 49 | 57 | 69 to 72 |
| With unread console files | | | 70 | 80 |

A waiting read moves to its own lane in one place, `caller.mayWait`, so a feed that gives up its goroutine needs only a smaller slot there.

One rule replaces the right of way: while others lack room, calls that have waited 2 s for their callers may keep half of a lane. A slow call displaces nobody, so two can't displace each other.
Short calls never give way, since a starved replica's honest burst looks the same, and ending those leaves payments in doubt. Holders' short calls get only half of `general` instead.

## What failed

- **Booking a request's declared size.** We didn't build it: an upload that sends nothing would hold the lane for free, as [once before](bugs/slow-uploads-book-whole-pool.md).
- **Letting a token overdraw its cap by any amount.** One gateway's second upload of 16 MiB then stood at the head of the line, and another holder's batch was refused. Now the overdraft is three eighths, unless the token has little else.
- **Pages in the lane of requests.** On paper, batches that wait for room for their answers could fill it and wait for ever.
- **Lanes that borrow from each other.** On paper again: feeds then take the room that a new connection needs, and every cure brought the old pools back.
- **No tie to the heap at all.** The sum below doesn't fit, so fixed lanes alone would have let callers and a catch-up pass 512 MiB together. The three large lanes now follow `memory.Short`, as the links' queues do.
  In the first version, calls in line kept more than the narrowed lane had, and a large batch failed five times of five.
- **Half a second of safety for every stranger.** Only 416 HTTP/2 strangers fit, so 2,000 that kept reconnecting made each new connection wait 1.9 s. One that has shaken hands now has 100 ms, and the wait is 0.5 s, or 1.2 with TLS on the flood's own cores.
  It grows with the flood, and while feeds keep most connections busy. Connections that are already open notice nothing. Counting strangers by their address would be the next step.

## Results

| Peak MiB of one real replica | Plain | TLS |
|---|---|---|
| 19 kinds of unread answer, on 12 connections of 8,000 calls each, and 2,000 unfinished HTTP/1 requests. With `front` and the old pools | 427 | 424 |
| The same with the lanes | 232 | 275 |
| 6 gateways with 4,000 payments in progress each, none left in doubt. With `front` and the old pools | 403 | 369 |
| The same with the lanes | 234 | 243 |
| Feeds, unread pages and answers, stalled uploads and batches of the longest memos, all at once | 443 | 443 |

Each is one run. 443 is the collector's goal. The gateways had 16% to 22% of their calls refused, against 3% to 8% before.
`bench capacity --outposts 1` made 448,000, 453,000 and 455,000 a second, against 449,000, 450,000 and 454,000 with `front` and the old pools. With `--batch 1` it made 23,800, 25,700 and 24,900, against 23,900, 24,800 and 24,700.

**The cost** is in waiting holders: 3,200 by default, or 2,500 with TLS and a connection each, where about 6,000 fitted by taking whatever the ledger left. The code also grew, to about 3,100 lines, where the aim was to halve it. The lanes and connections take about as many as the pools did. Pacing and yielding stayed, since [a plain design lost](shares.md#a-plain-design-which-lost), and 730 lines for `front` and for calls with no token are new.

## The sum

With the default memory the bounds come to 1,660 MiB, so they add up only from 3 GiB. The earlier figure of 1,005 left most parts out, and took the rest at a quarter.
Callers are 455 of it. The parts that can't give memory back are about 400 without any account, so no size of lane makes 512 true. Each of them would have to be cut to about a third, and Raft's largest command with the largest batch.
We did not try that here, and six of the sum's terms are measured figures, not constants.

## What is not bounded truly

A connection with no good token counts as the most that we think it can be made to take, by reading net/http and crypto/tls: 96 KiB, or 256 with HTTP/2. Once it has shown a token it counts as its usual size, which is a quarter of that.
So a token that crafts large records, frames and illegal headers can make each of its connections take up to four times its count. One holder's 128 idle connections add about 25 MiB that way, and dozens of such tokens could pass the default memory. We did not try it.
Counting every connection at its worst would leave room for 400 browsers. The cure is to raise a connection's count when `front` first sees such a frame.

## A second look, and larger lanes

Another model tested the above and wrote this section, on 7 cores of a host with a load of 50 to 200. Its sizes replace those above. Each figure is one run.

**Pings.** The test of a caller that reads nothing failed under load, and the bound was wrong. Frames were counted only during a write, but net/http writes in a new goroutine, which can start late.
Unanswered pings are now counted exactly. Other frames that queue a reply can still pass 128 in that gap, up to net/http's own 10,000.

**Clients.** Node's http2 and fetch, curl and grpcurl worked through `front` with and without TLS, at a leader and a follower: padding, trailers, `100-continue`, headers on either side of the limit, gzip, 12,000 mixed and cancelled calls on one connection, and a stop under load. The console worked in Chromium, and no slot stayed taken.
320,000 fuzzed inputs showed no frame whose meaning the tag changes. grpcurl did show an older bug: a stream kept the margin that lets a single answer beat its deadline, and so sent empty pages without a pause for 50 ms.

**Holders.** Both programs had 100 accounts, and holders came a hundred at a time, each with a token and a connection.

| Holders waiting | HTTP/1 | With TLS | HTTP/2 | With TLS |
|---|---|---|---|---|
| 6cd1a65, of 7,000 | 7,000 | 6,700 | 4,836 | 4,537 |
| Lanes so large that the heap is the limit, of 7,000 | 7,000 | 6,900 | 5,211 | 4,296 |
| Chosen, of 6,200 | 6,000 | 6,000 | 4,388 | 3,840 |

The large lanes lost. A full house then has 340 MiB, and with every other flood beside it the peak was 473 to 521 MiB, in nine runs with four ways of making room. Ending feeds frees memory late, since their stacks and objects leave gaps in the spans.
With the chosen sizes a full house has under 300 MiB, so the replica is not short of memory for it, and that flood peaked at 457 and 484. The rest of the way needs a feed that keeps no goroutine.

Connections now have 320 MiB, `waiting` 141, `general` 128 and `pages` 72. Callers' bound is 793 MiB, and the sum 1,998. They get three eighths of added memory, so that the sum still fits from 3 GiB.
These rules keep the default true:

- Strangers have a quarter of the connections' room. Beside 2,000 that keep reconnecting, a new connection waits 0.7 s, where it waited 0.5.
- While memory is short, or waiting reads count as over 200 MiB, `general` and `pages` are cut to a quarter, and idle connections to 20 MiB. Before that rule, the idle connections of refused holders displaced a thousand who were waiting.
- If the heap is 40 MiB over its budget, or the collector misses its limit, a fiftieth of the waiting reads are ended at each sweep. So a flood beside a full house costs some holders their feeds, as it did in 6cd1a65.

**Bursts.** A gateway's short payments may borrow the first half of `waiting`. Six gateways had 2.2% and 2.3% of their calls refused, where 6cd1a65 had none refused in the same test. The peak was 402 MiB, against 340. Unread answers now peak at 369.

**Fairness.** 25 holders could fill the waiting lane. Now a holder gets a fifth place only while half of the room is free.
One holder's and one auditor's unread pages could fill `pages`, so that a third token waited 2 s or was refused. The lane now holds two of the largest pages and a full ordinary one.
Among owners with equally many idle connections, any could lose one, even with its answer still unsent. Now the longest idle goes.

## The larger room was undone

With room for 6,000 holders, `TestEveryLaneFullAtOnceStaysWithinMemory/TLS` peaked at 560 MiB in a whole run of CI, on a machine that was short of CPU. The lanes narrow only once the heap is short,
and by then 5,900 TLS connections had taken their memory. The promise of 512 MiB outranks the count, so the waiting lane is 3,200 again, and connections have 160 MiB in place of 320.
That holds 3,200 holders over HTTP/1, 2,194 over HTTP/2 and 1,920 with TLS too. The flood then peaked at 445 and 449 MiB, in one run. The tests' counts of holders follow the new room, and their limit on memory is unchanged.
The fourth release held about twice as many. Winning them back needs a feed that is cheaper, not a larger lane.

## What replaced it

[front.md](front.md) has the cheaper feed. It replaces this page's `front`, waiting lane and counts of connections. The other lanes, pacing and yielding stay.
