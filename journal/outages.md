# Repairing outages without a round trip

[Groups](groups.md) have since replaced covers, rhythms and shrinking stripes. The third copy remains.

A stripe's parity covered two seconds of darkness. Anything longer lost whole stripes, and the sender learned of
it 22 or 44 minutes later. In the middle of a catch-up that costs only the stripes. Near the end it costs the wait,
while the link stands idle. A flapping link also lost a 47-second stripe at each edge of every outage.

The figures are mission time from the [link simulation](repair.md), one run each: `TestFullOutage` and `TestFullFlap`.
The **reference** runs are the full conjunction. The **narrow** runs are ten times as quick: two outposts, with the same
light time and as many seconds of backlog and in a stripe, at a sixteenth of the rate. Designs were compared on those.

## One outage

| Design | What an idle link does |
|---|---|
| Before | Nothing. It sends again what the opposite link's darkness or a report shows lost |
| Repeats ("Fit stripes between outages, and repeat what may have fallen into one", 6b04305) | Sends everything in flight once more, the last sent first |
| **Covers** ("Send parity across stripes when a link has room", 8cb004f) | Sends the XOR of blocks that lie further apart than the outage is long. Both ends read them from their stores |

The table gives the minutes that an outage adds to a narrow catch-up, at worst over three starts: 30 minutes, 11 minutes and
20 seconds before the last of the backlog leaves.

| Outage | Both ways: before | Repeats | **Covers** | One way: before | Repeats | **Covers** |
|---|---|---|---|---|---|---|
| 30 s | 57.8 | 38.0 | **2.2** | 57.8 | 38.0 | **2.2** |
| 2 min | 24.6 | 24.8 | **5.3** | 46.2 | 45.9 | **5.3** |
| 5 min | 24.6 | 24.8 | **11.7** | 46.2 | 45.9 | **12.7** |
| 15 min | 24.6 | 27.4 | 24.6 | 46.6 | 46.3 | 46.1 |
| 1 h | 70.0 | 72.5 | 69.9 | 62.1 | 61.9 | 62.7 |

Repeats reach a hole only after sending all that came later, and an outage at the very end takes the first repeats too.
A cover costs about the outage's length wherever the hole is. The covers against 40 s, 2 minutes and 6 minutes go out in that
order, and take about 12 minutes of a link that had nothing to do. Longer outages still wait a light time for the opposite
link to show them, or a round trip if that link stayed lit.

The price is reading. Each cover reads all that is in flight, 660 MB for Mars, and so does a receiver that has a
hole. A receiver without one reads nothing. Neither end keeps more than a stripe, and a new leader makes its covers from
the cursor. Two ends may hold a block in different bytes, as when one pieced it together from the live lane. So
such entries stay out of the rows, and each block in a row has a checksum.

Two more designs were worked out on paper only:

| Design | Why not |
|---|---|
| Keep the intact blocks of an incomplete stripe | A block is 15 datagrams, so at 2% loss a quarter of them are damaged, and reports would fall into thousands of ranges. It also does nothing for what fell into the dark |
| XOR stripes as they pass, at both ends | No reading, but 22 MB for each end of each link, which a failover loses. It covers one length of outage, fixed in advance |

## Flapping

XOR repairs one outage, and a flapping link has several in flight. So there the sender goes by what it has seen:

- Stripes shrink to a sixteenth of a lit spell, and less is written off at an outage's edges.
- Room is spent on entries whose fate is still unknown, those with the fewest copies first. What was sent while the opposite link was lit is left alone.
- If outages come regularly, a copy that the rhythm puts in the dark isn't counted. That only changes the order of repeats, so a wrong guess costs little.

Times the floor, on the narrow channel:

| Minutes lit and dark | Before | Without the rhythm | **With it** | Only the busy link dark | Only the opposite link dark |
|---|---|---|---|---|---|
| 4 and 2 | 1.68 | 1.29 | **1.26** | 1.28 | 1.20 |
| 7 and 4 | not run | 1.25 | **1.20** | 1.25 | 1.23 |
| 15 and 7 | 1.40 | 1.19 | **1.18** | 1.19 | 1.21 |
| 30 and 14 | 1.24 | 1.16 | **1.17** | 1.24 | 1.18 |
| 75 and 37 | 1.35 | 1.08 | **1.08** | 1.07 | 1.33 |

When only the opposite link goes dark, the sender takes its own for dark too and sends that stretch again. It stops
once a report shows that the two differ, which is too late for the first outage.

## At full size

| Reference run | Catch-up | Against its target |
|---|---|---|
| Undisturbed | 169.7 min | |
| 30 s of darkness, 11 minutes or 20 seconds before the last of the backlog leaves, both ways or one | 172.4 | Costs 2.7 minutes, of 5 allowed |
| Lit for 4 minutes and dark for 2 | 269.7 | 1.19 times the floor, of 1.3 allowed |
| The same, one way | 287.4 | 1.27 |
| Lit for 15 and dark for 7 | 251.8 | 1.13 |
| Lit for 30 and dark for 14 | 252.3 | 1.17 |
| Lit for 75 and dark for 37 | 209.0 | 1.07 |
| The same, one way | 208.2 | 1.06 |

Live entries that fall into an outage during a catch-up are sent again in the order of their stamps, and so wait for the whole backlog.

## What it costs a steady link

| | Before | Now |
|---|---|---|
| The reference catch-up | 174.7 min | 169.7 min |
| earth-1>mars in use, at peak load with no backlog | 3.4% | 4.6% |
| Finality beyond light time there, p99 | 5.7 s | 5.7 s |

The 1.2% is a third copy of live entries. Their first two leave within 20 seconds, so one short outage could take both, and
finality then waited a round trip. Now 30 seconds of darkness delay it by 65. Sending the second copy later would have been
free, but would also have delayed the repair of every lost live stripe.

The catch-up is quicker because the 3.3% of spare parity has gone. It guarded against hosts that stall, and a lost stripe
is now cheap. It returns for a while if stripes are lost twice. It stays while the link is dark, when the loss is only
the network file's guess, and a guess that is too low would lose 22 minutes of stripes. That spare was 8%, and is now 3.3%.
With 10% loss where the file says 2%, the catch-up takes 217.9 minutes. Both links take 95.5 in place of 98.0, and out of Mars 195.3 in place of 199.8.

Until the last of the backlog has left, the wire carries 1.105 times the coded bytes, which misses the target of 1.10. Headers are 5.0%,
parity 3.2% and the dark link's spare parity 0.5%. Most of the rest is the live lane, with its small pieces and stripes.

One cost can't show in this simulation, whose outposts ingest at once. A hole in the middle of a backlog is still filled only
after a round trip, and at 60x a real replica [works off what it parked](catch-up.md) little faster than the link brings more.

## A wrong guess

A leader's death seemed to cost a round trip once the spare parity had gone. The simulated outposts were to blame: at every
other second they showed a new leader a cursor from long before.
