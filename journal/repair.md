# Repairing loss without round trips

A lost datagram on earth-1>mars holds up everything behind it for 44 minutes. Unless stated, the
figures are mission time from the link simulation (`go test -tags long -timeout 1h -v -run Full ./internal/link`),
one run each: the real link code and the emulator's link model, with stand-in streams at 4.8 bytes
an entry and outposts that commit in a second. Mars lacks 411 million entries. The floor, light time
plus those bytes at 2 Mbit/s, is 153.6 minutes. Figures before the last section, and those in
[lanes](lanes.md), were taken before spare parity was added. [Outages](outages.md) says why most of that spare parity has gone again.

## Parity against retransmission

"Retransmission" is a model with every advantage: it resends each lost datagram exactly one round
trip later, has no live lane, and knows at once that the link is back. "Parity" is the product. The
network file gave the true loss.

| Loss | Retransmission | Parity | Wire bytes an entry | Bursts of 20: retransmission | Parity | Wire bytes |
|---|---|---|---|---|---|---|
| 0% | 160.1 min | 164.6 | 5.15 | | | |
| 2% | 290.3 | **169.4** | 5.33 | 247.7 | 179.4 | 5.98 |
| 5% | 324.8 | 175.3 | 5.54 | 296.1 | 191.2 | 6.45 |
| 10% | 386.0 | 185.2 | 5.90 | 321.6 | 207.4 | 7.03 |

At 2%, headers add 4.9% to the entries' bytes, parity 3.2% and the live lane 1.8%. Two points of
the headers and two of the parity are the link's own and can't be saved.

Group size is what makes parity cheap. For one failure in 100,000 at 2% loss:

| Data shards | 3 | 32 | 200 | 1,000 | 7,900 |
|---|---|---|---|---|---|
| Parity, independent loss | 3 | 6 | 27 | 59 | 250 |
| Parity, bursts of 20 | 151 | 170 | 272 | 346 | 704 |

Groups of 256 took 182.3 minutes where groups of 8,192 took 169.4. We stopped there: a group is
11 MB at each end, and 47 seconds that a failover throws away.

A group is all or nothing. We don't keep the intact blocks of a failed one, since they would cut
the reports into thousands of ranges. The price shows when the network file is wrong: with 10% loss
and a prior of 2%, all that is sent before the first measure is lost, and catch-up took 209.1
minutes, not 185.2. The sender already takes the opposite link's loss as a hint, which comes 22
minutes sooner than the far end's measure.

## Whose Reed-Solomon

We meant to use the reedsolomon library's large groups. Its source shows that the first use builds
tables for all 65,536 multipliers, and never frees them. For 7,936 + 256 shards, best of 15 on one
core, in wall time:

| | Tables | To build them | Encode | Repair 2% |
|---|---|---|---|---|
| The library's GF(2^16) code | 74.5 MiB | 195 ms | 1.9 ms | 6.7 ms |
| **The same algorithm over its GF(2^8) kernels** | **0.26 MiB** | 2.6 ms | 4.0 ms | 15.4 ms |

A group comes every 0.8 wall seconds at 60x, so half the speed costs about 1% of a core, while the
tables would have been a seventh of a replica's 512 MiB before the collector doubles them. So
`internal/link/erasure` has its own transform. The library's version was measured but never landed.

## The ends of a catch-up

Each mechanism was switched off in turn.

| Case | With it | Without |
|---|---|---|
| Cycling while dark | 169.4 min | 190.8 |
| The committed cursor, when the sender's leader is killed at minute 66 | 170.3 | 213.4 |
| Every replica listening, when the receiver's leader is killed | 169.4 | not run |
| A second blackout of 11 minutes, and of 66 | 181.8 and 237.3 | not run |

Cycling and second blackouts come from one rule: what was sent while the opposite link was silent is
taken as lost, a light time later. What was sent before the silence stays on the books until a
report speaks of it, so it isn't sent twice.

A backlog too small to fill a light time is repeated, up to eight times, since the link has nothing
better to do and Mars gets it up to 19 minutes sooner. That spoils the wire figure of small runs: 31
bytes an entry at 10 million payments (49.3 minutes), but 5.58 at 100 million (54.8 minutes).

On a 0.5 Mbit/s channel that is up 10 hours a day, 617 million entries took 1,787 minutes against a
floor of 1,652, the night included.

## What the simulation caught

- A link that flapped with a period of twice its light time never delivered its backlog: each
  retransmission was set off by one dark spell and fell into the next. A link that goes dark twice in
  a short while now keeps repeating its backlog, at dithered times.
- Groups shrink when they keep failing, so as to fit between short outages. They also shrank after a
  round trip of too little parity, just when the right measure had come. Such failures no longer count.

## What only real machines showed

The first full-size run on separate machines took about 4.1 hours: Mars's streams stalled twice for
a round trip, with loss measured at 1.99%. Nothing logged why. The timeline showed that Mars and
earth-1 each got a hole in the seconds when they began to finalize. A step then carried at most
512 KiB of pieces, so steps of over 35 ms were slower than the link, and an inbox of 40 MiB that
overflowed dropped its oldest pieces, the very ones that finality waited for. That is inferred and
not proven. The simulation could not have shown it, since its outposts always commit in time.

Takes now grow with the inbox, an overflow drops the highest numbers, and every way of losing a group
is logged. The other suspect was a hiccup of the hosts: a group had about 88 datagrams to spare, 8 ms
of wall time. Spare parity makes that about 335, and costs five minutes in the simulation:

| Case | Catch-up | Wire bytes an entry |
|---|---|---|
| One link | 174.7 min | 5.51 |
| 2% in bursts of 20, whose own margin counts as spare | 179.8 | 5.99 |
| 10% loss | 191.3 | 6.11 |
| The sender's leader killed | 174.9 | 5.51 |
| A second blackout of 11 minutes | 187.7 | 5.97 |
| Both links | 98.0 | |
| Out of Mars, until Ceres has it too | 199.8 | 5.43 |
| 100 million payments | 56.9 | 5.82 |
