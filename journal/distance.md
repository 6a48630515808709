# Payments and reads between buildings

A model wrote this, and the code that it describes.

## The problem

An outpost in three buildings has about 2 ms between its replicas. The floor for a payment is then one round trip and one sync.
The proposer took any slow commit for a busy machine. Once commits took 3 ms, it gathered for 6, and it never had more than two small commands in flight.
One ReadIndex request flew at a time, so a read first waited for another's trip. And only three voters committed early, so 2+2 and 2+2+1 took a second trip for the digest.

A model's trial outside the repository spaced commands by a share of the commit time, everywhere. In the simulator, with 3.2 ms for a trip and a sync, the median fell from 6.4 ms to 4.2. On three shared cores it gained nothing.

## The design

**Tell distance from work.** Heartbeats already time each path. A path's distance is the least of its last 16 trips, since load lengthens most trips and distance lengthens all. Under 500 µs, replicas are neighbours, and quick commits go as before.

- **Commands follow each other** at an eighth of the commit time. Among neighbours with slow commits, the gap is the commit time, and no longer 6 ms.
- **Reads overlap** in the same way. Requests are numbered, and an answer confirms every read that arrived before its request was made. That also removed one of the reader's three queues.
- **A read waits only for what was announced when it arrived.** It used to wait for what had been announced when it was confirmed, which is one trip later.
- **Early commits work for any number of voters.** The leader tells a follower up to which entry a majority lacks only that follower's disk. A neighbour never trails while the majority is distant.

## What each part gains

These are in the simulator's virtual time, with 2 ms for a trip, 1 ms for a sync and 2,000 payments a second. Cells are the median and the p99 over the floor of 3 ms. Each row adds to the one above.

| | 1+1+1 | 2+2 | 2+2+2 |
|---|---|---|---|
| Before | 2.09, 3.20 | 2.68, 3.87 | 2.75, 3.82 |
| A command for each spell of work | 1.31, 1.57 | 1.93, 2.24 | 1.94, 2.23 |
| Early commits for any number of voters | The same | 1.45, 2.20 | 1.93, 2.27 |
| A neighbour never trails | The same | 1.37, 1.65 | The same |
| Eight commands in a commit's time. Chosen | 1.23, 1.45 | 1.30, 1.53 | Not run |

With a sync of 0.2 ms, 1+1+1 went from 1.55 to 1.02, and 2+2 from 2.45 to 1.12. Beside those payments, a read at the leader went from 1.98 trips to 1.01, and at a follower from 3.26 to 2.03.
Quicker commands alone made the leader's reads worse, at 2.31 trips, as more had been announced by the time of their confirmation.

A disk writes one record at a time, so a payment waits for half a sync on average before its own. That puts the true floor of the table at 1.17.
2+2+2 still takes two trips: its majority needs two distant disks, and neither hears of the other's except through the leader.

## What failed

- **Early commits alone did little for 2+2.** The two distant followers committed first, so they ranked as the quickest. The neighbour then trailed, and its disk was the one that they needed.
- **The first gap ignored the work once there was any distance.** On a host that withheld most of its CPU, one run of `steady` had a median of 986 ms, beside 41 and 10 ms before the change.
  The host may explain that, but a starved machine can also pass for distant, and would then send eight times the commands. The gap now grows with the work that the distance doesn't cover.
- `TestSlowCommitsAreGathered` counted steps as commands of payments, and passed only through the 6 ms. It now leaves steps out, and has tighter limits on the waits.

Three planted bugs each fail a test: counting a follower's own answer as another's, confirming a read with an earlier request, and reading without the announced index.

## On one machine

`bench peak --distance 2ms --rate 2000` ran three times each, in turns, on 32 cores. The host withheld most of its CPU in the first three of the six runs, whose medians were up to 21 ms on both sides. All verified.
These are `calm_p50_ms` of the other three, against a floor of 2.2 ms. The build before is bc4b1222.

| | Before | After |
|---|---|---|
| 1+1+1 | 7.9 | 5.0, 4.5 |
| 2+2+1 | 10.4 | 5.5, 5.4 |
| Three neighbours, with no distance | 2.2 | 2.2, 2.2 |
| CPU for the whole of a run, s | 238 | 318, 314 |

So the distance now adds one trip to what a payment takes among neighbours, where it added almost three. It costs CPU, since there are several times the commands.
A building that was paused with its leader left a longest wait of 0.48 and 0.60 s.

## On separate machines

One machine can't answer two questions. Does the latency hold when each replica has its own disk, kernel and real delay? And does a real loss of power, which drops what was not synced, lose nothing?
The smallest cluster for both layouts has six machines: two in each of two buildings, one in a third, and one for the load, the vault and a dark Mars.

They were virtual machines of 4 cores, with 8 for the last, at 17572e03. Any two were 1.5 to 3 ms apart by themselves, so no delay was added, and no two were neighbours. A sync took 0.4 to 0.6 ms.
The load was 2,000 payments a second and as many repeats, with an S3 vault. It ran on the leader's machine to time acknowledgements, and on its own machine for the faults. Every run verified.

**No payment was lost.** Each loss of power dropped the writes that were not synced, and each restart was without a witness.

| Layout | Fault | The longest time with no answer |
|---|---|---|
| 1+1+1 | Each building in turn is cut off and loses power, two of them with the leader | 0.62 s |
| 2+2 | The leader's building is cut off and loses power. The other takes over 4 s later | 5.3 s. The command took 0.9 s |
| 2+2 | All lose power, and three start 4 s later | 38 s, of which 30 are the wait for the fourth |
| 2+2 | All lose power again. One building starts, and takes over on the operator's word for its disks | Less than that. The command took 3.6 s |

**The latency missed its target** of 1.3 times a trip and a sync at the median, and 2 times at p99. That floor was about 2.4 ms.

| From the sending, in three runs | Median, ms | p99, ms |
|---|---|---|
| 1+1+1 | 6.2, 4.1, 4.0 | 12.2, 8.5, 7.3 |
| An outpost of one replica, on the same machine | 1.0, 1.0, 1.2 | 3.7, 3.6, 3.9 |
| A bare round trip from that machine, and to it | 2.4, 2.0 | 4.0, 3.4 |

A payment with no replication at all takes 1 ms here, for TLS, the API and waking threads. With the trip, that makes a measured floor of 3.0 to 3.4 ms, which is already over the target. The two later runs were 1.2 to 1.35 times it.
Their p99 is about the sum of the other two.

The hosts then began to withhold up to half of the machines' CPU. 2+2 had medians of 7.7 to 15 ms, with the leader's share of stolen time at 32 to 43% when it was read, so those runs say nothing of the design.
We suspected that more commands made things worse on such machines, and ran three paces in turns on 1+1+1 (831a6fb4). They didn't. Cells are the median in ms, counted from when a payment was due, and the share of time stolen at the leader.

| Pace | Three runs |
|---|---|
| The old one | 9.4 at 3%; 22.6 at 27%; 11.6 at 28% |
| Three commands in a commit's time | 17.5 at 48%; 17.8 at 38%; 6.5 at 5% |
| Eight, as chosen | 10.9 at 6%; 7.0 at 4%; 6.2 at 10% |

## The review

Another model read the rules for early commits and reads, and found no fault in them. Its fresh seeds found [a vote that stayed split](elections.md#a-vote-that-stayed-split). It went through even numbers of voters, changes of members, takeovers, wiped and old disks, and a fellow replica of the sixth release.
Two things that safety rests on are easy to miss. A follower's log is published only after its witness has recorded it, so its own disk counts no sooner than its answer would.
And Raft's output is handled after each message, so the term can't change between a read's confirmation and the choice of its index. To handle several messages at once, `readIndex` would need the term of the confirmation.
