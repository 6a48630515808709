# How fast a backlog becomes final

## The problem

At 60x one link brings 3 million entries a wall second, and two bring 6. Whatever arrives out of order
must then be worked off in one go: up to a light time of data when a dark link returns in mid-cycle, and
half the backlog when two links start from opposite ends. So the rate of finalizing sets the catch-up of
small backlogs and of two links. On a quiet 32-core host it was 7 to 9 million entries a second.

Timing each part of a step in a 100-million conjunction showed where:

| At Mars, for 262,144 entries | ms |
|---|---|
| Taking them in | 24 |
| Merging, hashing and summing, at the same time | 35 |
| Installing the result, in the way of acknowledgements | 2.8 |

`BenchmarkCatchUp` in `internal/ledger` then gave one replica's share without Raft or links. Finalizing
took 89 ns an entry on one thread and 71 on four: the threads mostly waited for each other.

## What we tried

Million entries a second on four threads. "Arriving" is Mars, and "held" an outpost that only has to
finalize. Each row was run in turn with the one above, two to four times. The host's other tenants moved
the same program between 7 and 11 million, so only such pairs mean anything.

| Change | Arriving | Held | Kept |
|---|---|---|---|
| Before | 10.6 to 11.2 | 13.7 to 14.6 | |
| Look all of a chunk's accounts up, then update them in one tight loop | Within the noise | Within the noise | Yes: it is simpler than warming the cache |
| Huge pages for the whole heap (not committed) | 11.3 to 12.5, against 8.9 to 12.1 | 16.1 to 16.8, against 14.0 to 16.0 | No |
| Merge the next chunk while this one is hashed and summed; a cache of 192 blocks for 64 | 15.3 to 15.4 | 21 to 24 | Yes |
| List the intake's flows in the order of the accounts' table | 16.3 to 16.9 | No change | Yes. Installing fell from 2.8 ms to 0.8 |
| Decode blocks that are read ahead into reused space | No change | 21 to 23, against 17 to 21, with a tight heap | Yes |
| Let a step finalize half as much again as it takes in | Not in this benchmark | | Yes |

The last two came from real runs, which the benchmark had misled us about. It has no memory limit, and a
replica does: there the collector ran every 50 ms. And its Mars has no entries of its own. With those, the
merge fell behind the intake by 15% a step until every block had left the cache, so the larger cache saved
nothing. Decoding again was 10% of Mars's profile, and is now 3.5%, which is Mars's own stream.

## Wrong guesses

**That misses of the address cache were the cost.** A load took 172 ns within 4 MB on these virtual machines,
which looks like nested page tables. With a gigabyte of huge pages in use, two runs of three were no faster.

**That more threads would help.** On the whole network, two helpers for each replica finalized as fast as any
number. Nine replicas finalizing at once take 100 ns an entry where one alone takes 40, since they share a
cache and a memory bus. On one host the gain is therefore about 30%, and not the benchmark's 50 to 65%.

## Acknowledgements beside it

Go looks at its sockets only every 10 ms while all of its threads are busy, and a finalizer that keeps
them busy makes that the tail. So `Parallel` now has a fixed number of helpers, four fewer than the threads
and at least two, and an emulated replica gets six threads where it had four.

`ack_p99_ms` during the catch-up of 80 million payments, in turns:

| Host | Any number of helpers, 4 threads (1f303cd) | 2 helpers, 6 threads | 4 helpers, 8 threads |
|---|---|---|---|
| Fast, shared with other work | 12.9, 15.1 | 9.3 | 12.4, 14.5 |
| Half as fast, alone | 21.2, 30.6, 72.6* | 15.6, 20.3*, 50.7* | |

\* The host withheld 400 to 800 CPU seconds of the run. Catch-up times were the same either way.

## Not built

Having two links take turns block by block would leave nothing to work off at the end. But each learns of the
other 42 minutes late, when two thirds of its share has gone. On paper the best such scheme reaches 1.61 times
one link's speed at 60x, and gains 20 seconds in 90 minutes at real speed, where the processor is never the limit.

## The second round: against the floors

On 3bbeb9b a catch-up took 321 ns of CPU an entry at Mars and 189 at an outpost that held the backlog. Benchmarks of the
least that each stage must do came to 80 and 59. Most of the gap was cache misses: sums by account took 76 and 55 ns against
a floor of 5, and decoding 45 and 53 against 18. At 60x on one host, 100 million payments took 68 minutes where the link allows 50.

### Prototypes

These were built outside the repository. Each ran on one replica beside an unchanged one of the same outpost, on a busy
32-core host. The figures are ns an entry saved, and 10 is noise.

| Prototype | Holder | Mars |
|---|---|---|
| Prefetch the accounts' rows as they were | 17 to 37 | 31 |
| Rows of 16 bytes, placed by account number | 24 to 37 | 42 to 51 |
| Both, with the prefetch in assembly | 38 to 48 | |
| Write each decoded entry once | 7 to 19 | |
| That, and prefetch the codec's model | 5 to 29 | |
| Finalize on one thread. The top rate fell by a quarter | 7 to 29 | 11 |
| Give the hashing thread only bytes. The top rate fell as well | From 11 lost to 16 saved | |
| Reuse decoded blocks. Hash two chains at once | | Nothing clear |
| A merge without branches. A profile-guided build. `GOAMD64=v3` | Nothing | |
| The better ones together. Peak memory rose by 25 MB, and we never learnt why | 65 to 95 | 86 to 105 |

With a thread each for decoding, merging, summing and hashing, that last set made 22 million entries a second final at a
holder and 13 at Mars, for 10 to 20 ns more. But without those threads it shortened the catch-up only from 68, 65 and 71 minutes to 62, 64
and 65. Ceres ends last: it gets Mars's entries after 47 minutes, and only then can it finalize anything. So local changes
would not do, and the top rate counts as much as the CPU.

### The design

A backlog now moves as `entry.Packed`: canonical encodings back to back, 37 bytes an entry in place of 56, with no pointers.
Both hashes need exactly those bytes, so a block is decoded straight into them, and nothing is encoded again.

- `Offer` makes all of its passes over a block at once: the order of stamps, the set of accounts and the chain.
- One thread merges and sums for a whole step. Before, each 16,384 entries started new goroutines, which found the rows cold.
- `Runtime.Spare` lends an idle thread, or says no. Decoding ahead and hashing behind use it, and the finalizer does whatever
  was refused. So there is no barrier, no more threads are busy than before, and the simulator stays on one.
- Four loops are also in assembly. Each does the ordinary entries and stops at any other, which the loop in Go then takes. So
  the Go code is the whole definition, and it runs on every processor. Tests compare the two, on damaged blocks too.

### What each change gains by itself

Machines differed by up to two times, so read each row alone. The figures are ns of CPU an entry unless they say otherwise.

| Change | Without | With | Measured by |
|---|---|---|---|
| Write each decoded entry once | 34 | 32 | `BenchmarkBlocks`, where the entries are in the cache anyway. The prototype shows the cold case |
| Decode straight to packed, with smaller tables and two loops in assembly | 28 | 20 | The fastest of 30,000 blocks. The medians were 46 and 33 |
| Those two loops alone | 150 | 141 | Finalizing, in `BenchmarkStages` |
| Decode 8 blocks of a stream in a row | 160 for 2, 150 for 4 | 141 | The same. 16 gave 135, for twice the memory |
| Rank accounts by array, and order them by radix sort | 45 | 25 | Training on 512 blocks, apart from decoding them. The models are the same |
| Fetch the rows of 64 entries before summing any | 40 | 12 | The sums' share of a profile, on an overloaded host |
| Merge and sum in assembly | 173, at 10.8 million a second | 134, at 18.3 | `BenchmarkCatchUp`, held. Arriving, 413 and 298 |
| Steps that go on to four times their limit | 139, at 17.2 | 134, at 18.3 | The same |
| Hand one lot at a time to a spare thread to hash | 124, at 17.8 | 134, at 18.3 | The same. Replaced by a queue, as told below |
| Leave to the finalizer what a round of advices would sum beside it | About 35 more | | The share of a real holder's profile that it removes |

We later took each remaining piece out alone, in `BenchmarkCatchUp`, held. These are three runs each in turns, with six threads on a busy host. All were kept.

| Without | Million entries a second | ns of CPU an entry |
|---|---|---|
| Nothing | 16.1 to 20.3 | 117 to 138 |
| Hashing on a spare thread | 10.9 to 15.0 | 125 to 135 |
| The queue, leaving one lot in hand | 14.6 to 16.3 | 135 to 144 |
| Reading ahead | 8.5 to 13.4 | 106 to 118 |
| Decoding straight to packed. The merge still gets packed entries | 8.5 to 18.1 | 134 to 138 |
| The assembly for merging and summing | 6.5 to 8.7 | 215 to 229 |
| That, and with rows of 64 bytes for 16 | 6.4 to 7.9 | 226 to 264 |

The ranges for the queue, packed decoding and compact rows touch those that they are compared with, so only their medians show a gain.

### Wrong guesses, and what failed

**That the cache was all that was left.** With packed entries and one thread, the serial part still took 80 ns on a slow machine, of
which the hash was 25. The compiler spent about 170 instructions on merging one entry, many of them spills around calls that
are hardly ever made. The assembly takes about 35.

**That fetching rows ahead had stopped mattering.** On a quiet machine, leaving it out cost 1 to 4 ns, so the first assembly did
without. On a busy one the sums then took three times as long.

**That longer steps are simply better.** With four times as many entries in each, Ceres finalized at 9.5 million a second on under one
core. It was waiting for earth-1, which relays only what it has taken in, and took in only a step's worth of Mars's entries for each
million that it finalized. Steps are now long only when they bring no whole block.

**That one lot in hand would keep a hashing thread busy.** Both spare threads are often decoding for over a millisecond, and a lot takes 0.4.
So the finalizer hashed most lots itself, or waited. It now queues up to six.

**Summing in the shadow of SHA-256.** The hash's instructions leave the processor mostly idle, so we alternated it with the other work
every 8 or 16 entries. That took 148 ns, against 137 for every 256: the calls cost more than the overlap saved.

**Reading a model through before using it** saved 3 or 4 ns of 130, and needs to guess whether the model is in the cache. We left it out.

**Memos longer than any outpost makes.** A faulty peer could code one of over 65,535 bytes, which a canonical header can't describe.
Packed entries would then be misread, so such a block is now malformed.

### Left to do

- Groups bring a million entries of one stream at a time, so most blocks leave the cache before the merge wants them. Decoding them again is 6% of a Mars follower's
  profile, as are training and installing. Taking streams in level by stamp would need several groups in memory, which [costs acknowledgements](tails.md), or parking them all.
- Mars's chains take 21 to 25 ns. AVX-512 hashes 16 at once in a third of that, but a step has only 3 to 26 blocks of a stream, and they
  would have left the cache by the time that enough were decoded. We estimate a gain of 8 ns.
- Training decodes its blocks a second time. Feeding it during `Offer` needs a trainer for each stream at once, at 10 MB or more each.
  It would save about 10 ns at 100 million payments, and half of that at full size.
- The pending sums still run after `Offer`, and not beside it. They take about 13 ns of Mars's step.
