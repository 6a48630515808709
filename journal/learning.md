# Learning a link's delay and rate

The delay is still learned this way. Probes and slowing down have given way to [groups](groups.md), and `FullSlow` now runs on those.

The first release believed the network file. With a true delay 2 minutes above the file's, a catch-up took
434 minutes in place of 175, because every stripe was judged lost just before its report could show it.
At half the file's rate it took 532 where 330 would do.

Figures are mission minutes from the link simulation at full size, one run each
(`go test -tags long -timeout 2h -v -run 'FullDrift|FullSlow' ./internal/link` has most of the cases). The file says 22 minutes and 2 Mbit/s.

| The truth | Right file | Wrong file | Ratio |
|---|---|---|---|
| 3 min, changed in the blackout | 149.2 | 150.1 | 1.01 |
| 24 min, changed in the blackout | not run; 169.8 at 22 min | 172.4 | |
| 40 min from the start | 189.9 | 187.2 | 0.99 |
| 40 min, changed in the blackout | 189.9 | 189.2 | 1.00 |
| 1 Mbit/s both ways, changed in the blackout | 321.6 | 355.2 | 1.10 |
| 1 Mbit/s only towards Mars | 321.6 | 380.0 | 1.18 |
| 1 Mbit/s only from Mars | 169.8 | 182.9 | 1.08 |
| 1 Mbit/s both ways, 100 million payments | 86.9 | 114.3 | 1.32 |
| The same, 50 million | 58.4 | 80.5 | 1.38 |

A rate that fell in the blackout costs a fixed 22 to 60 minutes, since a stripe that loses half its shards gives nothing. That is
too much for a small backlog. Only stripes that are useful in part would win it back.

One run on real processes, of 50 million payments at half the rate, found 1 Mbit/s one way and 1.12 the other, and verified. It took 179 minutes.
The machine was at five times its cores in load, acknowledgements stalled for 9 wall seconds, and the last fix below was not yet made, so that time says little.

## Judging a flight

| Option | Verdict |
|---|---|
| The report gives the highest datagram counter seen | Not built. Counters start again with each session, so flights, and the cursor, would need a table of sessions |
| The report's age less a learned delay | Kept only for a far end that hears nothing. It is wrong whenever the delay is |
| **The report gives back the sender's own clock** | Built. The outpost's clock outlasts failovers and restarts, and only the sender ever compares it |

## The delay after a blackout

A round trip gives the delay 44 minutes after the link returns. The sender needs it after 22, to tell which part of the dark cycle got through.
So each end remembers the skew between the two clocks, and the first beacon gives the delay.

Until then the dark cycle must be at least as long as the true delay, or it repeats itself on a link that is already back. With a true delay of 40 minutes,
a cycle of 22 took 206.2 minutes and a cycle of 40 took 189.2. The longer cycle sends nothing twice. Its price is that the oldest entries are less often in the part that got through.

## Slow or lossy

At a steady pace the two look alike. These were weighed, and only the first and last were built.

| Option | Verdict |
|---|---|
| Treat it all as loss | The first release: 532 minutes. Parity for runs of drops is dear, and a link below 40% of its rate is beyond any parity that we send |
| Slow down at any heavy loss, and see if it stops | Each wrong guess costs a round trip at the lower pace, with too little parity |
| Watch the queue's delay | A policer has no queue, and a short queue hides in a second of jitter |
| **A gentle train, which only a lossy link thins out** | It needs no round trip, so it can be sent in the dark. It takes 2.5% of a link that is dark, lossy or slow, and nothing of a healthy one |

The opposite link's verdict comes a light time before our own. Acting on it is the difference between the "both ways" and "only towards Mars" rows above. When it misleads,
as in "only from Mars", it costs 13 minutes.

## Wrong guesses

- **That a far end can go on counting in the dark.** Its report advanced the sender's clock by the old delay, so after a change from 22 to 40 minutes
  it claimed to have seen 18 minutes that were still on their way: 205.2 minutes. A report of a dark link is now judged by the delay.
- **That only a bottleneck lets a gentle train through.** So does the lit spell between two outages of 20 s. The link was then taken as slow and loss-free, and
  never delivered its backlog. A probe now counts only if arrivals were steady before and during it.
- **That reports would find the dropped stripes soon enough.** They do while other data waits. With 50 million payments the sender idled for half an hour, and took 109.8 minutes.
