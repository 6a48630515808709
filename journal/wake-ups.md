# What an acknowledgement costs

## The problem

A skeleton of three replicas, with real sockets and syncs and nothing else, gave the floor. The second release was at about twice that:

| On a fast 32-core host | Second release | Floor |
|---|---|---|
| A lone payment's median | 684 µs | 347 |
| The median at 8,400 a second | 817 µs | 591 |
| CPU for a payment at that rate, at the leader and at a follower | 228 and 94 µs | 113 and 48 |
| The leader's CPU for a payment when saturated | 62 µs | 13, or 40 behind connect-go |
| The apply loop, for a payment in a batch | 408 ns | About 40 |

The ledger's own work was 6 µs of the 228. At peak a command holds two or three payments, and took ten messages and three syncs: to each follower an append, its answer,
the news of the commit, an answer to that, and a digest. Each one that reaches an idle Go process wakes up to three threads: the poller, one that looks for work, and the runtime's monitor.

## Prototypes

These were built outside the repository, on the second release and a busy host. Each was tried by itself, and under 10% is noise.

| Trial | Result |
|---|---|
| JSON without reflection | The leader's CPU fell by 68% for batches and by 17% for single payments. [Built](api.md#json-without-reflection) |
| No struct copies in apply | 18% where that loop is the limit. Built |
| A follower commits what it and the leader have synced | A lone median 19% lower, and nothing at peak. It broke linearizable reads until the read index was raised, and still failed two simulator tests. Built again |
| `Pay` around connect-go; HTTP/1.1 around net/http | 11% and 16% when saturated. Not built, since each is a second path |
| A profile-guided build | 2% to 9% in batches |
| 1 ms between commands; two threads for a replica | 8% to 22% less CPU, for a median 73% higher or a p99 96% higher |
| Tasks or writes without a hand-off; `GOGC=800`; no gathering; direct I/O for the log | Nothing |
| Huge pages | 15% worse |

None helped at peak, since none removed a message or a sync.

## The design

- **A follower of three commits early.** The leader says how far it has synced, in place of telling of each commit. The follower's answer and its digest then leave within microseconds of each other.
  It can be ahead of the leader, and with the other follower could confirm a state that the leader's commit index doesn't cover. So a read waits for all that the leader has announced.
  `TestAFollowerOfThreeCommitsWhatItAndTheLeaderHaveSynced` fails without that. The leader announces only entries of its own term, and nothing while a change of members is pending.
- **Followers outside the quickest majority trail,** in spells of 5 ms. They are ranked by their digests and not by their answers to appends, since an acknowledgement waits for applying too.
  After each spell one command goes to all alike. Without that race, a follower 2 ms away could keep its place from one in the same room.
- **No follower answers the same thing twice** between heartbeats.
- **The thread that has the news does the work.** It runs the Raft loop's task if that loop is idle, and writes a small message if its lane is. Applying and syncing stay on their own loops, since they can take long.
- **What that gained in time is spent on gathering.** Quicker commits shortened the batching delay, which gave some of the CPU back. It now starts from 500 µs, not 750, and a small command waits for the last.

A command now takes four messages and two syncs, and a share of the trailing follower's.

A follower that is told of the leader's sync gets no news of the commit, so that word must be of use to it. Twice it wasn't, and payments waited for up to a whole spell:
a follower became the quickest while its entry was still held back, and an older announcement replaced a newer. One seed had hidden both. Of 16, three had a wait of about 5 ms, and four more passed 500 µs.
An append that overtakes another also costs a round trip, but a connection doesn't allow that. With both mended and appends in order, none of 300 seeds passes 500 µs.

## What each part gains

On a slower 32-core host that ran nothing else, three runs of each in turns. "Peak" is `bench steady --outposts 3 --rate 320` for 4 s, with the CPU of all nine replicas.
The lone median is from `bench capacity --outposts 1 --batch 1 --clients 1`. The host withheld CPU in some runs, so these are medians.

| | Lone, ms | Peak median, ms | Peak p99, ms | Cores |
|---|---|---|---|---|
| Before | 1.20 | 2.52 | 4.7 | 11.4 |
| No repeated answers, which all the rows below have | 1.20 | 3.10 | 6.1 | 11.1 |
| Only trailing | 1.25 | 2.99 | 6.1 | 9.8 |
| Only early commits | 1.08 | 2.70 | 5.7 | 11.0 |
| Both | 1.05 | 2.62 | 5.4 | 9.5 |
| And Raft's tasks without a hand-off | 1.04 | 2.35 | 4.7 | 9.5 |
| And writes without one | 0.99 | 2.32 | 5.0 | 9.6 |
| And one small command at a time | 1.00 | 2.20 | 4.7 | 8.9 |
| And gathering from 500 µs, on a second host | | 2.75 | 5.2 | 8.3 |

On that second host the row before the last was 2.35 ms and 9.4 cores, and six pairs put the two hand-offs' gain in the lone median at 3% and 4%. Spells of 10 ms gained nothing over 5.

We expected the hand-offs to cost CPU. They cost only time, as the runtime wakes a thread to look for work after every poll anyway.
Of what is left at peak, net/http with the handlers is 28%, parking and waking 25%, the log 13%, the peers' sockets 14%, the runtime's monitor 9% and applying 5%.
Nine replicas with almost no payments take 2 cores at 60x, which none of this touches.

## The apply loop

In batches the loop was 28% of a leader's CPU, and decoding was 15% of the loop. Keys of 80 bytes were also passed by value at every level, and now go by pointer.
Raft tells the ledger of each command as it is queued, and another loop decodes the next large one while the last is applied. In a profile that moved 70% of the decoding.
The two changes were not timed apart.

Decoding every command as it is appended would hide it behind the sync too, but would hold up to 32 MB of commands at seven times their size. Two commands' space is enough.

### Waiting for memory

On a quiet host those two gave batches only 1.01 times the second release's rate. We guessed that newer checks, advices or the codec had eaten the gain, and the profile
showed none of them on the apply loop. That loop was 87% busy, and nearly half of it was waiting for memory:

- A batch of 4,000 pushes 2 MB through a cache of 1 MB. So its accounts had left the cache by the time that the digest hashed them, which took 17% of the loop.
- Settling a step took each account's miss by itself: 10%.
- Warming 64 rows with loads took 15%. Loads overlap with each other, but not with the work that follows.

Now a prefetch instruction fetches each account and each key's slot eight rows ahead, and changed accounts are hashed 128 at a time. The digest is a sum, so it is the same.
These are two runs each of 8 million payments on 16 cores of a quiet host, in million a second.

| Each row adds to the one above | Rate | Gain |
|---|---|---|
| Before | 1.31, 1.33 | |
| Prefetch keys' slots and filters | 1.33, 1.37 | 2% |
| Prefetch accounts, and hash them while they are at hand | 1.41, 1.53 | 9% |
| Write answers and entries in place, as copying a struct that was just written stalls | 1.46, 1.57 | 3% |
| Keep a changed account's id beside its index | 1.49, 1.59 | 1% |
| Find a new entry's accounts once for pending and booking, on a second host | 1.71, 1.62 against 1.62, 1.62 | 3%, or noise |
| Decode a command as soon as it is committed, and not only if that was before the last one began, on a third | 1.57, 1.61 against 1.51, 1.58 | 3% |

In six pairs on these hosts the later versions made 1.18 to 1.58 times the second release's rate, and the final three pairs 1.18. That release's own rate ranged from 1.00 to 1.44.

| Not kept | Result |
|---|---|
| Hashing 1,024 accounts at a time | 7% slower |
| Looking keys up on four threads even when they rise | 5% and 18% slower |
| A profile-guided build | 3% and 6% in batches, and nothing for single payments or JSON. Not worth a binary profile that goes stale, and a second compilation of every package |

After the first four changes the loop took 580 ns a payment, and was still 88% busy. Its profile is flat: finding accounts is a fifth, and no function is a tenth.
That is far from the floor of 40 ns, which was measured on a faster host. The next step would be to answer keys and move money on two threads, and each needs the other's result for every row.

## Single payments

At 80,000 a second the 16 cores are nearly all busy: the leader takes half, the load's own client 38% and the followers a tenth. Two runs each, in thousand a second:

| Trial | Result |
|---|---|
| 64 channels in place of the one on which every call waited to be given up. A select locks each of its channels | 82, 81 to 87, 85. Kept |
| The Go client sends a timeout only with a call that can be held, which spares the server a timer and a context | 87, 85 to 86, 90. Kept |
| One or four small commands in flight; commands of 16 or 256 batches; `GOGC=800` | Within 5% |
| Six threads a process | 17% slower |

System calls are 30% of the leader, and net/http and connect-go most of the rest. The ledger is 4%, and admission 5%. We see no way to 1.3 times but a second HTTP path, which gave the prototypes 11% and 16%.

## JSON batches

A quarter of the leader's CPU was not JSON at all. The script's payments all have one amount and go from one half of the accounts to the other, so the codec trains habits for them and codes with those.
Reading JSON is 13% and writing it 5%. A run of 70 batches also counts the heap's first growth, whose page faults were 18% of it.
Writing answers straight into Connect's buffer saved a copy and cost 4% more, in two pairs, so it was taken out again.

## At peak

With five outposts at 60x, net/http with the handlers is 29% of the replicas' CPU, looking for work 20%, the runtime's monitor 12% and the log 7%. The ledger is 3%.
These trials had three outposts and 24,000 payments a wall second.

| Trial | Cores | Median, ms |
|---|---|---|
| The second release | 12.4 | 2.5 |
| This version | 9.1 | 2.7 |
| Gathering for twice as long, or from 0 µs | 7.9, 7.8 | 4.2, 4.1 |
| On a second host: this version | 9.5, 9.6 | 4.2, 3.5 |
| Sockets read and written by raw system calls, which don't wake the monitor | 9.4, 9.6 | 4.0, 3.3 |
| That, with a runtime patched so that the monitor sleeps for 2 ms at least | 8.8, 8.9 | 3.6, 3.5 |

We expected raw calls to save half of the monitor's time. They saved nothing, probably because every sync wakes it anyway, and it polls for as long as a sync lasts.
Even a patched runtime saves only 7%. More gathering is the one lever left, and it costs the median. [The manual](earlier-figures.md#beside-the-second-release) has the current figures.

## An idle replica

The target is 1% of a core, and it is missed. In a profile at speed 1, Go's scheduler and its monitor were 47% of an idle follower, reading from peers 13%, and no chore more than 8%.
So the regular timers now share a beat of 50 ms, and the health monitor no longer wakes a loop that is idle. The two were not timed apart.
On a busy host the median of 15 replicas went from 3.3% and 1,870 switches a second to 2.8% and 1,250.

Most of the remaining wake-ups come from peers: Raft's heartbeat 20 times a second, each peer's own 10 times, keep-alives, and five commands a second for steps and the vault's marks.
Fewer heartbeats would lengthen a failover. Sending the two kinds together, and marking the log only after a request, are left to try.

The beat of 11fffabc was taken out, and is back with a change: a pause moves by a tenth at most, so timeouts that count ticks still stretch on a starved machine.
On a quiet host the median of 15 replicas went from 5.1, 5.1 and 4.7% to 3.8, 3.8 and 3.6%, and from 1,430 switches a second to 790. On the busy host it went from 2.8% to 2.5%.
There, three Go processes that only exchange the same heartbeats take 0.55% each, which is the floor. So 1% leaves little for the commands, TLS and health checks.

## A command's stages at peak

A model traced each command of the busiest outpost in `steady`, on a host that was withholding CPU. The acknowledgement's median was 4.3 ms, of which 1.1 lay outside the proposer and about 1.2 in waiting for the command before.

| Median µs after the proposal | On the shared disk | In memory |
|---|---|---|
| The quick follower has it | 171 | 163 |
| Its write begins; ends | 236; 1,161 | 203; 238 |
| It knows of the commit; has applied | 1,538; 1,674 | 360; 437 |
| The leader knows of the commit; has applied | 1,625; 1,797 | 490; 585 |
| The digest confirms it | 2,009 | 680 |

A payment crosses a socket five times in a row: to the leader, the append, the word of the leader's sync, the digest and the answer. We had blamed hops and wake-ups. But the digest costs 0.1 to 0.2 ms, and the proposer's hand-off 15 µs.
**The disk's queue is the cause.** A write and flush take 140 µs alone and 900 here, since 15 replicas make 11,000 a second on one device. Each has a second block, for `state-of-log`, which the first release lacked.

| The floor, on that host | Median, µs |
|---|---|
| A write and flush; a round trip on loopback | 137; 135 |
| A lone payment through a skeleton of three replicas | 490 |
| One such outpost at 8,400 a second, behind Connect and with a digest, alone on the disk | 1,209, and 2,080 at p99 |

So the log is now written less often. A step goes in the same write as the payments before it. A spell of trailing lasts up to 20 ms while the quick follower keeps reporting, and still ends within 5 ms of a stall.
These are `steady --duration 3s` on 32 cores, in turns, with the far links' minutes cut to seconds so that finality runs throughout. Other tenants slowed the first round. Every run verified.

| | Median, ms | p99, ms | Thousands of the disk's writes |
|---|---|---|---|
| 858b617 | 4.07, 2.82, 2.63 | 9.0, 5.5, 5.1 | 55, 77, 84 |
| Before | 4.73, 3.39, 3.20 | 11.6, 7.3, 6.7 | 81, 98, 102 |
| 314bd240 with those two changes off. It has [shared connections](shared-connections.md), and steps' sums off the apply loop | 3.84, 3.09, 2.87 | 8.9, 7.3, 5.9 | 89, 102, 108 |
| 314bd240 | 4.04, 2.94, 2.76 | 9.7, 6.3, 5.7 | 74, 90, 95 |

That is 1.04 times the first release's median and 1.14 times its p99, so the target of 1 is missed. Noise hid what each of the two changes gains alone.

In single runs, none of these stood clear of the noise: no wait for the digest, no second block, no hand-off from the proposer, two commands in flight, and four threads. With no trailing the median rose from 2.8 ms to 3.2.
