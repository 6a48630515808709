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
The two changes were not timed apart. What is left is mostly cache misses on accounts and keys.

Decoding every command as it is appended would hide it behind the sync too, but would hold up to 32 MB of commands at seven times their size. Two commands' space is enough.

## Beside the second release

All of it together has been compared only on a host at a load average of 50 to 79, in turns. The capacity runs had 8 cores, which other work shared, and every `bench` run was verified.

| One outpost | Second release | Now | Target |
|---|---|---|---|
| A lone median, ms | 2.20, 1.75, 1.81 | 1.96, 1.65, 1.30 | 0.75 times |
| Batches, thousand a second | 515, 573, 580 | 606, 600, 881 | 1.4 times |
| Single payments, thousand a second | 18, 25, 33 | 18, 18, 28 | 1.3 times |
| The same with `--join` | | 46, 40, 62 | |
| The leader's CPU for a payment in a JSON batch, µs | 9.4, 9.7, 9.6 | 4.6, 4.8, 5.1 | 0.35 times |
| At 8,400 a second: cores | 2.3, 2.7, 5.3 | 2.5, 2.1, 3.5 | 0.75 times |
| The median there, ms | 12.4, 6.9, 2.2 | 7.7, 9.0, 4.0 | No higher |

Only the JSON row is steady enough to judge, and it misses. Nothing here made a saturated leader's single payments cheaper, since three quarters of that is net/http with the handlers.
Gathering from 500 µs trades the median for CPU, and a quiet host has yet to show that the median is no higher than the second release's.
