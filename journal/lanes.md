# Lanes and routes

Figures are mission time from the link simulation described in [repair](repair.md).

## Redundancy for live entries

Finality must be within 15 seconds of light time at p99, and one hole in a stream stalls it for up to
a round trip. So an hour's run can't afford a single hole on any of six long links. Copies can't do
that: three of each datagram at 2% loss lose 8 in a million, and an hour has tens of thousands.

The live lane therefore uses the backlog's mechanism with small groups, sized to fail once in 10,000.
The backlog lane, which is idle in normal times, then sends everything again 10 to 20 seconds later
with parity of its own. Three hours at 400 payments a second, with the worst outpost's p99 wait for a
stream beyond light time:

| Loss on the long links | With the second copy | Use of earth-1>mars | Without |
|---|---|---|---|
| 2% | 5.7 s | 3.4% | not run |
| 10% | 5.7 s | 4.6% | not run |
| 30% | 5.7 s | 7.3% | 76 s |
| 2% in bursts of 20 | 5.1 s | 41% | 25 min |

With bursts, a first limit of 4k + 12 parity shards for k of data gave a p99 of 30.7 s: the second
copy was doing the first one's job. An idle long link now allows 96 more.

The second copy also closes the seam of a catch-up. Once the old entries are sent, the link repeats
the last round trip of live ones, a few megabytes, so a live group lost meanwhile costs nothing.

At 4,000 entries a second p99 was 10.7 s, and at 16,000 it was 9.1 s with earth-1>mars 63% used.
Heavy streams go in whole blocks as they are stored, which accounts for the extra wait. From 1,024 entries a second that wait was up to 5 s, which
showed on 1.3 s links. It now begins at 4,096, and adds 1 s there (`TestABusyStreamDoesNotWaitForWholeBlocks`).

## The live lane during a catch-up

| Live groups | Share of the bytes | Live p99 | Catch-up |
|---|---|---|---|
| Every 2 s | 2.4% | 7.3 s | 170.2 min |
| **Every 12 s, spread over 6** | 1.8% | 22.3 s | 169.4 min |

The target for p99 is 60 s, so the spare seconds buy catch-up time. On real processes, with 25
million payments on a machine at four times its cores in load, p99 was 36.8 s. With [groups](groups.md) they are 20 s apart, for 1.4% of the bytes and a p99 of 27 s.

Relays pass a live piece on as they hear it, without waiting to commit it. Earth-1 has a gap in
Mars's stream for much of a catch-up, and could not otherwise relay it at all.

## Parallel links

When both of Mars's channels return, each sender learns of the other 42 minutes later, which is more
than half of the ideal sending time. Any split must work unannounced.

| Scheme | Into Mars | Out of Mars, until Ceres has it too |
|---|---|---|
| One link | 169.4 min | 194.4 |
| Both, each oldest first | 165.6 | not run |
| **Both, from opposite ends** | **95.1** (1.78 times) | **107.2** (1.81 times) |
| Only the Ceres link, starting from the new end | 167.4 | not run |

We didn't build fixed stripes. A lone link would send only its own stripes for the first 44 minutes,
and nothing could become final at Mars meanwhile. Opposite ends need no agreement on rates or on who
is up, and waste nothing until they meet. Their cost is that the newer half waits on disk, and must
be taken in all at once when they do meet. At 60x that can make the CPU the limit, which the
simulation didn't show. Groups now [alternate](catch-up.md#two-links-again).

## Standby paths

Live pieces go on the quickest way to each outpost and on the second quickest. We first ranked all of
an outpost's inbound links together. For Mars's stream, earth-2's two best were then earth-1 and luna,
both fed by the one link from Mars, and Ceres didn't stand by. With only the Earth link dark, p99 was
288 s beyond the detour, at an eighth of the real light times. Ranking long links only against each
other made it 7.7 s.
