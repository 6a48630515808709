# Installing a step's sums beside payments

Written by a model. Figures marked "busy" are from 5 cores of an overloaded host. The conjunctions are single runs on a machine of 32 cores, with timers added to each step.

## The problem

With 20 million accounts, a step of a catch-up changes up to half a million rows, and each misses the cache. That was done on the apply loop. On separate machines it kept Mars's loop 55% busy.
The conjunction took 1.59 times its floor, and acknowledgements in it took 90 ms at p99.

## The options

| Option | Verdict |
|---|---|
| Install on the loop, on several threads (d45797d6) | It lost: see the next table. Its spare threads are usually decoding |
| Let payments pass, and have reads wait for the install | Not built. Every rule that reads a pending sum would have had to know of it |
| **Declare the sums to be in effect, and install a shard when it is first asked for, or in the background** | Chosen. Only `money` knows of it |

A row's hash is not linear, so the digest can't have a step's effect before the rows do. From format 5 it has a hash of the sums at once, and their effect at the next step. A checkpoint stores the difference.

`BenchmarkCatchUp`, with 10 million entries. One busy run each, before the changes of the third table:

| Arriving; held | A step's median time on the loop, ms: before | After | CPU ns an entry: before | After |
|---|---|---|---|---|
| 60,000 accounts | 6.3; 4.0 | 0.2; 0.2 | 396; 179 | 397; 189 |
| 4 million | 19; 10 | 0.2; 0.2 | 1,043; 458 | 963; 451 |
| Scattered and half dormant. Held only | 14 | 0.2 | 588 | 557 |
| One payer at each outpost sweeps them all | 21; 16 | 0.2; 0.2 | 967; 395 | 917; 463 |

So the loop is free, and the CPU is about the same. Hashing each shard in place of sorting it showed no gain of its own.

## The whole catch-up: the targets are missed

All these runs verified. The last column is `bench conjunction --payments 100000000`, and the others add `--accounts 20000000 --replicas 1`.

| | 723d8dca | As 5ff20fcf | As df6cee1b | The same, with 60,000 accounts and 15 replicas |
|---|---|---|---|---|
| CPU seconds that the host withheld | | 66 | **918** | 121 |
| Times the floor. The targets are 1.2, and 1.12 | 1.59 | 1.41 | 1.51 | 1.29. It was 1.26 |
| Acknowledgement p99; worst, ms | 90; 198 | 40; 107 | 64; 202 | 48; 131 |
| Restart, s; memory, GiB | 4.6; 1.84 | 2.7; 1.82 | 2.6; 1.82 | 0.6; 0.44 |
| The floor, mission minutes | | 55 | 55 | 50 |
| Mars makes entries final, from minute to minute | | 51 to 78 | 48 to 84 | 45 to 65 |
| Ceres does | | 58 to 75 | 58 to 78 | 49 to 62 |
| A step at Ceres, ms: merge; all its work; whole cycle | | 44; 58; 63 | 36; 69; 76 | 68; 73; 82 |
| At Mars: taking in; on the loop; whole cycle | | 55; 11; 86 | 79; 8; 109 | 52; 4; 72 |

Other tenants starved the third column's run, so it shows neither a gain nor a loss from the changes below.

**The floor for the ledger.** Ceres can't begin until Mars's entries reach it, at minute 58. SHA-256 allows 32 million entries a second, so it can end at minute 61, which is 1.10 times the link's floor.
The target needs 12 million a second, and Ceres made 6. With 15 replicas, a lone replica's 19 million a second would give 1.08. So neither target lies below its floor, and both misses are the code's.

**The causes that were measured.**

- Light takes 22 minutes, but Mars took in almost nothing before minute 44 in all three runs. It then had the whole backlog to work off, at 3 to 5 million entries a wall second. Why it starts late was not traced.
- In the second column, the Earth stations and Luna had 63% of the slow acknowledgements, all while they made entries final. At the stations a step held the loop for about 1 ms, and commits took 10 ms at p99. We take those requests to have waited for a thread, and did not prove it.
- At Mars, single steps still hold the loop for up to 94 ms. A step that cuts a snapshot finishes its install first, for up to 39 ms.
- Advices take 37 to 53 ms of each step at the Earth stations, beside the merge. We guessed that drafts were summing entries that were already final, and made them skip sooner. That did not lower the figure.

At real speed none of this shows, since the link then brings 50,000 entries a second.

## Smaller changes

| Change | By itself, busy |
|---|---|
| Explicit nil checks. The compiler's own read the first byte of a chunk or a row, which missed the cache and defeated fetching ahead | `money.BenchmarkStep`: 176 to 203 ms before, and 135 to 148 after |
| Huge pages for the rows | The same: 134 to 143 without, so no gain. They are kept for an earlier trial among 20 million rows, which gave 7.1 ms for 10.2 |
| Filling a row's sums in place | No gain, and taken out |
| Ending an advice of a million accounts on several threads | `money.BenchmarkAdvices`: 158 ms before, and 68 to 92 after |
| Fewer look-ups in taking it in | The same: 396 ms before, and 159 to 212 after |
| Sampling past balances after the merge. Before it, they made the merge wait for the whole install | It had been 37% of the merging thread's profile |
| A radix sort of each block's accounts | The comparing sort had been 34% of the profile of taking in |
| Not timed alone | Reading only payers' balances, a wider window for the index, checkpoints without the ledger's lock, own accounts installed apart, fewer advices in a step, and taking on threads as they come free |

Not tried: a merge that runs on while its step commits, and an install that a snapshot need not wait for.
