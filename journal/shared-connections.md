# Single payments on shared connections

A model did this work and wrote it up. **The target, 1.5 times the first release's rate, is missed: we have 0.91.**

## The problem

With a connection for each call, system calls were 17% of a saturated leader, reading HTTP/1 10% and Connect's HTTP layer about 14%. The ledger was 4%.

## The floor

A skeleton of three replicas has real sockets and syncs, and no tokens, admission, TLS or ledger. It ran on 16 quiet cores with 512 calls in flight, in the same sitting as both releases.

| | Thousand a second | The leader's CPU, µs |
|---|---|---|
| Before this work | 96 | |
| 858b617 | 138 | |
| The skeleton behind net/http and Connect | 168 | 53 |
| The skeleton with a hand-written HTTP/1 | 177 | 27 |
| The skeleton with bare frames on one connection, and no goroutine for a call | 357 | 3 |

So 1.5 times is beyond the floor of a connection for each call, which is 1.28 times.

## The design

Once two calls are in progress, the Go client sends payments as streams of a few HTTP/2 connections. Each is still a request of its own, with its own admission and deadline.
The client is ours, on x/net's framer, and replaces net/http's in [bursts after a failover](failures-at-peak.md). A short binary `Pay` also skips Connect's HTTP layer.

These are `bench capacity --outposts 1 --batch 1 --payments 400000` on 16 quiet cores, in turns, on a slower day. The build was 314bd240 with switches that turn one change off. Every run verified.

| Thousand a second | Round 1 | 2 | 3 | Verdict |
|---|---|---|---|---|
| 858b617 | 112 | 115 | 123 | |
| 314bd240 | 99 | 100 | 110 | |
| Without sharing, as for callers that each have a connection | 88 | 89 | 102 | Sharing gains 12% |
| Through Connect's HTTP layer | | 93 | | Skipping it gains 7%, and gained nothing in an earlier run |
| Each answer waits for its own write | | 102 | | No gain here. It stays, since `steady` was timed only with it |
| The stack is not grown beforehand | | | 115 | No gain, though moving stacks was a tenth of one profile. eec71719 has it, and it is gone |
| 200 calls on a connection before the next, in place of 64 | 109 | | | Chosen |
| One small command in flight, in place of two | 102 | | 111 | Nothing |
| With `--join`, the client's default | 137 | 111 | 139 | |

With those two changes, 05b892d3 made 104, 113 and 118, in turns with 114, 125 and 130 for 858b617.

## What holds it back

We expected sharing to double the rate. System calls fell to 13% of the leader, but HTTP/2 costs a goroutine and more locks for each call. A payment still took the leader about 80 µs and 7 KB of garbage, in a flat profile.

Even joined payments, which cost the leader little, reach only 1.2 times. So cheaper requests alone can't meet the target. The load is a closed loop: 1.5 times needs a round trip of 3 ms, and a joined payment takes 3.3.
These are single runs of 05b892d3, beside its 104 to 118.

| Change | Thousand a second | Joined |
|---|---|---|
| The data in memory, so that a flush costs nothing | 126 | 187 |
| 2,048 calls in flight | 141 | 206 |
| Eight small commands in flight; 6 or 16 threads for each process | 107 to 120 | |

So the disk is about a tenth, and the work for each call caps the rate near 141. Mutexes in the load's process are under 1% of a call's time.
Joined payments seem to meet a serial limit near 5 µs. Our guess, untested, is the three shared channels on which `Client.Pay` selects.

Joining one connection's requests at the server was rejected by reasoning. It would be a second path through admission, and callers that each have a connection would gain nothing.
