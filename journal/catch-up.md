# Getting the full conjunction from 4.2 hours to 2.6

The link simulation said 2.8 hours before any real process had carried the full backlog. These are
the real runs, all of 483,840,000 payments and all verified, on 15 virtual machines of 6 cores with
the load on another. Times are mission time at 60x.

| Run | Changed | Catch-up | Peak memory | What it showed |
|---|---|---|---|---|
| 1 | The baseline, give or take a few commits | 4.17 h | 657 MiB | Mars's contiguous prefix stood still twice, each time for a round trip. It then worked off parked blocks at only 4.5 million entries a wall second |
| 2 | Spare parity, a larger inbox, steps summed by account, a memory limit, and warnings for every lost group | 3.51 h | 435 MiB | The warnings showed groups that lacked hundreds of datagrams, on top of the emulator's 2% |
| 3 | Steps four times as large | Abandoned | | Ceres lost most of its groups in the dark phase, and Mars's first groups were lost again |
| 4 | The emulator's links spread over four machines | **2.58 h** | 434 MiB | No group lost, but for the one under way when the link returned |
| 5 | Later code, with replicas killed and wiped at full backlog | **2.58 h** | 465 MiB | The same, but acknowledgements during catch-up went from 15 to 26 ms at p99. Commands now gather for longer when commits are slow, which may be the cause |
| 6 | [Faster finalizing](finalizing.md), and gathering that follows the commits (9821816) | **2.59 h** | 436 MiB | Acknowledgements 14 ms and balances 3.5 ms at p99, from 26 and 13. These machines were faster too, with half the round trip, so the code's share of that is unknown |
| 7 | Lending, below (da0d6fe). A replica wiped and two restarted at full backlog, and both ends' leaders killed 98 minutes in | **2.60 h** | 436 MiB | All that trouble cost 23 mission seconds |

## Wrong guesses

**That the holes were ours.** After run 1 the suspect was the receiver's inbox, which a slow step could
overflow. That was a real weakness and is fixed, but the holes went on. They were the test bed's: at
60x, twelve links fanned out to three replicas each are over 300 MB a second through one machine's
virtual network, which then dropped runs of a thousand datagrams. To the ledger those were unannounced
blackouts of several mission seconds, and it did the right thing at the price of a round trip each.
Logging the shortfall of each failed group settled in one run what a timeline could not.

The lesson stands for real links: a group survives about 335 lost datagrams beyond the expected, or
two seconds of outage, and anything longer costs 44 minutes unless later data is still to come.

**That taking entries in would be far faster than the link.** At real speed it is, by a hundred times.
At 60x the margin is under two, so time spent behind a hole is made up only slowly.

## One host

With all 15 replicas on one 32-core machine the processors are the limit, not the link: every replica
decodes, hashes and sums every entry, and they share one cache. One run each, 120 million payments,
against a floor of 56 minutes, while other benchmarks took up to half of the machine, so the times say little:

| Summing by account | Catch-up | Finalizing, entries a wall second | In the profile of a follower |
|---|---|---|---|
| A list and an index, beside a table of balances | 103 min | 2.6 million | Flows and balances 53% |
| One table of 32 bytes an account, no unpredictable branch | 97 min | 3.3 million | 33% |
| The same, with a pass of plain loads ahead of each 128 entries | 83 min | 3.2 million | About 35% |

The last step did not raise the rate. Its better time is probably the luck of where the dark link's
cycle stood when it returned, which is worth up to 22 minutes. The work waits on memory whatever the
order of the loads.

Alone on the machine, the last version took 82 minutes, and [the later finalizer](finalizing.md) 62 on a faster one. A run of 250 million with a replica wiped and both
ends' leaders killed, also on a busy machine and before these changes, took 2.44 hours against a floor of 1.55.

## Both links

| Code | Speed | Catch-up | Against one link |
|---|---|---|---|
| As in run 5 | 60x | 2.22 h | 1.16 times as fast |
| | 30x | 1.76 h | 1.47 |
| As in run 6 | 60x | 2.58 h, with one group lost | 1.00 |
| | 15x | 1.56 h | 1.66 |
| As in run 7 | 60x | 1.88 h | 1.38 |
| Link simulation, where taking entries in costs nothing | | 1.63 h | 1.78 |

The first run was unfair: the dark phase had outrun Ceres's own link, so Ceres had little to relay. The
bench now waits for that. What remains is that the second link sends the newest half, which Mars can
only park. It must then take in 200 million entries after the two halves meet, which takes about 22 wall
seconds: 22 mission minutes at 60x, and under one at real speed. [Finalizing](finalizing.md) says why we
did not have the links take alternate blocks.

## A group that only the leader lost

The third run above stood still for a round trip. Mars's leader had logged a group that lacked 100 datagrams,
and its two followers had logged nothing: they had the whole group, and kept it for a failover that never came.
The leader's machine, which also sends every piece on to both followers, had dropped 40 wall milliseconds of datagrams.
Its kernel counted no overflow. We had assumed that loss happens on the link, and so is the same at every replica.

| Option | Verdict |
|---|---|
| More spare parity | Not tried. Covering this hiccup costs every catch-up another 1.3%, and the next may be longer |
| Pass the lead to a follower that has the group | Not tried. It stalls payments for a link's trouble, and throws away the groups being sent |
| The leader asks for a group that it has given up on | Not tried. It can't name a group of which it heard nothing, and followers keep pieces, not groups |
| **A follower sends any piece that is still not committed after 3 wall seconds** | Built. It needs no request and no state on the leader |

A loan is an ordinary parcel that names its lender's eras, so the fences of a restore treat it like a late datagram.
The risk was a leader that is merely slow being sent everything twice more. So a piece is due again only when its age
has doubled, and the leader drops what it has. `capacity`, in turns, gave 3.37 and 3.38 million a second with lending and
3.32 and 3.35 without.

The next two-link run lost a group in the same way, 161 datagrams short at the leader alone. The first loan came 1.4 wall seconds
after the leader gave the group up. The sender still sent it again, since a report had shown it missing: 47 seconds of the link.

## The first full run of format 3

One run of aa8ad80, on the same layout with machines 2 ms apart, which verified. It had the tick, block version 2, groups, advices and the new finalizer.
Mars spent on an advice 23 minutes after the link returned, with 413 million entries still to come. The history took 2.67 hours, or 1.13 times its floor.

Two results are worse than the second release's.

- **Acknowledgements during the catch-up had a p99 of 943 ms**, against 45, though no outpost was silent for more than 105 ms. So the open loop queued: 512
  clients carry earth-1's 8,400 payments a second only while an answer takes under 61 ms. It is not the new commit path alone. With no catch-up, on the same machines
  and one run each, `steady` had a median of 9.8 ms and a p99 of 20, against the second release's 16.4 and 33. [The causes](tails.md) were found later.
- **The wire carried 1.19 times the coded bytes**, where the link simulation gives 1.113. The next section has the cause.

In that `steady`, Ceres's finality was 22 mission seconds beyond its floor at p99, against 11 for the second release. The other outposts' were level.

## Every minute of a healthy link

That run's timeline shows Mars gaining entries at twice the link's rate in its last minutes, so they had been waiting there. A dark sender goes round its backlog, and for 22 minutes it doesn't know that the link
is back. That time it must have been near the newest end of a lap. So 70 million entries waited at Mars until all the others had come, and taking them in needed
ten wall seconds, which are ten minutes at 60x. `wire_over_coded` counts that as wire. The simulation missed it twice over: its link always returned early in a lap, and taking entries in was free.

`TestFullHealthy` now brings the link back at six points of a lap, allows 7.5 million entries a mission minute for taking in, and counts each lane's minutes.
On the old order it gives 153.4 minutes early in a lap and 162.5 late in one, where the real run took 160.4.

| Minutes | Simulation, before | Simulation, after | Real processes, at 814a210 |
|---|---|---|---|
| Light | 22 | 22 | 22 |
| Groups. In the real run the coded bytes alone take 115.1, headers, tags and loss 7.9, and the margin about 1.2. Pieces' fields, young models, small groups and top-ups share the rest | 126.3 | 125.6 | 125.7 |
| Live stripes, with advices | 2.3 | 2.5 | 2.0 |
| Backlog stripes, mostly spare copies of live entries | 1.7 | 0.9 | 1.2 |
| Headroom. The link is otherwise never idle | 0.3 | 0.3 | 0.3 |
| Taking in what is left | 0.8 to 9.2 | 0.5 to 0.7 | 1.9 |
| In all | 153.4 to 162.5 | 151.8 to 153.2 | 153.1 |

The real runs here had one replica for each outpost, on machines of 6 cores. The simulation's lanes are for a return early in a lap. A later return
also has a minute more of backlog.

| Change | Gain |
|---|---|
| A lap is made of passes of a light time or more, each over all ages | Up to 8.5 minutes, in about one return of three. Repeating only the oldest would start finality 22 minutes sooner, but would waste a link whose return path alone is dark |
| The weave narrows at the end, so that fewer groups reach the store together | About 0.1 in the simulation. It was not measured alone on real machines, which lag more. Each narrower weave delays the extras of the others by half a minute, so it stops at 4 |
| A group's datagram has 1 byte of its session in place of 8, and no lane | 0.5 to 0.7. Shortening the session itself would risk a repeated nonce. A new receiver loses up to 256 shards before it learns the session |
| Live entries that wait for their stripe count as in flight | 0.8 in the simulation and by the counters about 0.2 on real processes. They waited 20 s, and the backlog lane sent whatever was 10 s old |
| A rare run of losses is left out of the measure, and a spare copy gets no parity for bursts | In one run, Earth's busy machine twice dropped hundreds of Mars's datagrams. Earth took its own link to be as bad, and spent 2.4 minutes on stripes, some with 20 times their size in parity |

**Why 150 minutes holds out.** With real stamps the sum is still about 152. What is left is the margin of 3.5 deviations (1.2 minutes), live entries that don't pay Mars (about 1.2),
advices (0.6) and spare copies (0.6). Three deviations would save 0.2 and leave a group short in about one catch-up of four. Sending only Mars's payments
live needs pieces with holes, which no chain can check. Datagrams of 1,452 bytes would save 0.25, and stop working in most tunnels. One piece for each stream in a live stripe would save about 0.1.
None of these was built.

## Two links, again

Minutes in the simulation at a quarter of the light time and rate, times four, over six points of a lap:

| Order | All held | All taken in | In order at three quarters |
|---|---|---|---|
| From opposite ends | 92 to 114 | 122 to 138 | 15 to 34% |
| Alternate groups, if the other link may be lit | 90 to 132 | 105 to 126, and once 153 | 39 to 55% |
| **Alternate groups, but the better link sends in order until it hears of the other** | 95 to 109 | 113 to 119 | 22 to 41% |

The second is the best for two links, and lost on one. A lone link then sends every other group for 22 minutes, so Mars starts 22 minutes late. On a slow machine it never made that up, and a real
run took 172 minutes. That run was stopped before its check.

At full size the third holds all after 92 to 112 minutes and has taken it in after 112 to 122, with 19 to 44% in order. A real run of it verified in 132 minutes, on a machine that
took in only 4 to 6.5 million entries a minute. It had a flaw that was fixed later: an old group that the better link had begun could fall to the other, which skips the oldest, and then waited until the end.

**Why 90 minutes holds out.** Half of what a dark link sends belongs to the other, which hears of it too late. That costs up to 20 minutes. Keeping a dark link to its own half would cost 49 when the return path alone is dark.
Swapping halves by the clock would cure both, but links that return at different times could then settle on the same half. And at 60x nothing is in order before minute 44, after which taking in needs 55.

### Against the second release

The 2.21 h and the second release's 1.88 came from different machines, and the 1.88 had packed stamps. So both ran at two smaller scales, with one replica an outpost (064432a and 3bbeb9b).
Every run verified. The figures are mission minutes with real stamps, and in brackets as measured.

| Scale | Floor | The second release | This version |
|---|---|---|---|
| A sixth of the light times and payments, at the full rate, so that Mars must take entries in as fast as at full size. Three runs each, in turns on a quiet 32-core host. Times six | 81 | 148 to 155 (133 to 139) | **115 to 117** (115 to 117) |
| A sixteenth of the rate and payments, two runs each, side by side on a busy host | 81 | 115 and 108 (103 and 97) | **121 and 126** (121 and 125) |
| The same, starved on six cores that two other runs shared | 82 | 150 (135) | 178 (177) |

At the full rate this version is 22% quicker, and still far from 90. In its timelines nothing is in order until minute 48, since the senders go round their laps until they hear that the links are back.
Until about minute 102 the prefix then grows by 4 or 5 million entries a minute, where the two links carry over 6. The last 22 to 30 of the 69 million then go in at 10 to 12 million a minute, which takes until minute 115.
So the late start and the order are the larger limit, and taking in is the smaller. The second release starts at 42 to 60, and takes in only 5 to 8 million a minute to the end.

**On the narrow link this version is slower, by 5 and 16%.** `wire_over_coded` was 1.74 and 1.82, against 1.43 and 1.34. Its prefix stood still for 10 to 25 minutes at a time. A group of 256 blocks takes 5 minutes of such a link,
and at least two are woven, so the groups' size is the likely cause. That was not tested. Sizing groups by their airtime is the next thing to try.

In all these runs Ceres had only just received the backlog, so the others' reports of it were older than they would be after two real weeks.

## Behind a real cap

Two million payments took 1.16 times a floor of 5 bytes each, and the sender offered 83% of the rate. A count for each second showed the link full throughout, but for up to 4 s until the healed
partition was noticed, and 7 s at the end. On a short link a report counts shards of a run that is still being sent, and the sender counted those twice. So groups fell short, and the last
needed two more rounds. A short link now takes a report on a group only once all its flights have landed, and offers 91%. With a backlog of 16 minutes neither matters: both took 1.05 times the true floor.
