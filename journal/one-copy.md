# One copy on the wire

The first release wrote each datagram to all three far replicas and charged it once. The emulator hid
that, because it took one copy and made the others itself. On separate machines a 2 Mbit/s link was offered
5.99 Mbit/s. Behind a real cap, 4 million payments took 126 s for a floor of 80, and with the first far
replica stopped 1% had arrived after 503 s.

## Who copies

Both ways were built, and both stay, because each covers the other's weak case.

- **A receiver** at the ground station takes the one copy and passes it to all replicas.
- **The leader** takes it and copies to its followers. The sender learns who that is from the far end's
  status, which every release floods.

In the link simulation at speed 1, a 15-minute backlog on a 1 s link at 2% loss, with the fault midway
(`TestOneCopyDeliversTheRateWhateverDies`, at 500 kbit/s). The floor counts no headers and no parity, which take about a tenth:

| Times the floor | Receiver | Leader |
|---|---|---|
| Nothing dies, or a follower | 1.11 | 1.11 |
| The far leader dies | 1.11 | 1.14 |
| The same, at a far end that copies nothing, as in the first release | | 1.14 |
| The receiver dies | 1.14 | |
| Both ends lose their receiver, or their leader, at once | 1.13 | 1.14 |
| A 10-minute link, whose far leader dies with the whole backlog in flight | 11 min | 28 min |

The last row decides. On a short link the two are alike, but on a long one the leader's death costs a round
trip. A receiver is a single point too, but it has no disk and no state, and needs no restart for upkeep.
So it is the documented set-up. Sending to the leader serves network files that name no receiver, and is
the fallback when one dies. In that mode, live stripes go to every replica while a long link has room: without
that, a leader's death made entries 3 min 39 s late on a 3-minute link.

Options that were reasoned away, and not built:

| Option | Why not |
|---|---|
| Every copy, charged honestly | A third of the rate. It is kept for when the far end is not heard, since any replica may then be the leader, or dead |
| Datagrams to the replicas in turn | One dead replica is 33% loss, far beyond the parity. A leader of the first release would hear one in three |
| Whole stripes in turn | Any replica's death then costs a round trip, since one hole holds up all behind it |

A replica copies only what it has authenticated and not seen before, so it can't be made to flood its
outpost. Copies are unmarked, so that a replica of the first release can read them during an upgrade.

A dead receiver can't be told from a blackout by the sender. So the receiver sends its replicas
heartbeats, and their alarm travels in the status. An outpost whose own receiver is down also sends its report straight to the far
replicas, or two such outposts would wait for each other for ever.

## In the emulator

The emulator delivers one copy, to a receiver. A process for each would add five to every network that the tests
start, and existing folders have no ports for them. So the emulator's process runs production's receiver on a socket of its own. With
six full links, on a heavily loaded host, `BenchmarkFullLinks` used 47.5 s of CPU where it had used 43.7, and both delivered everything.
The cost is that such a receiver can't be killed alone. The tests of that run in production mode.

## Timers at speed 1

Darkness took 30 s to notice, a report had 60 s to show an arrival, entries waited 10 to 20 s for the backlog
lane, and a dark short link rested for 60 s even if it came back. At 60x each is a wall second or two. At speed 1,
finality stalled for 46 s or more after a partition. Long links keep those values, since a wrong verdict there wastes hours. A short link now
waits only for a failover or a few live stripes, and repairs a gap as soon as it is known.

| Until all is held again, 1 s links, in the simulation, whose commits take 1 to 2 s | One link | Two in a row |
|---|---|---|
| After 20 or 100 s of darkness | 6 s | 9 to 10 s |
| After 3 s, which only a report reveals | 11 s | 13 s |

Two things went wrong on the way:

- With the far leader killed, the first version had not finished after 22 minutes. The few seconds of lost datagrams were
  counted as one run of loss, and parity was sized for such runs from then on. On a short link, a run of over
  32 now counts as an outage.
- A restored outpost sent entries from its backup so promptly that they overtook its ballot, and a peer
  raised the alarm `fork`. A recovering outpost now keeps to the slower rounds.

## On real processes

[Performance](earlier-figures.md#production-mode) has the figures. The test's limiter starts counting when a marker has passed
through each of its sockets, so a stall in the test can't look like a burst from the sender.
