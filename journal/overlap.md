# Overlapping the link with Mars's CPU

A model wrote this entry.

## The problem

`bench conjunction --payments 100000000`, with 15 replicas on one machine, took 1.22 times its floor, and the p99 of acknowledgements was 57 ms. The targets are 1.12 and 20.
Trials that models made outside the repo named three causes. Only one delivery was in flight, so with syncs of 90 ms intake fell to 0.7 million entries a second.
Most blocks were decoded twice. And blocks behind a hole got no work at all until the hole filled.

**The first two are dealt with here. The third is not built, and neither target is met.** No run on a quiet machine compares the result with the release.

## Where the run's time goes

These are four runs of c759f54e on 32 EPYC cores, which add switches and a timeline to the first two changes and to the surplus below. Each was stopped after its catch-up, so **none is verified**.
The host withheld 1,322 and 2,001 CPU seconds of the two runs that were to compare old with new, which makes those useless. The other two had 12 threads for each replica, in place of 6.

| | Ordinary threads | Long computations at niceness 10 |
|---|---|---|
| CPU seconds that the host withheld | 42 | 174 |
| Catch-up, mission minutes. The floor is about 50 | 66 | 70 |
| `ack_p99_ms` | 79 | 42 |

The first of those, by mission minute:

| Minutes | What happens | Machine busy | p99 at earth-1; at Mars, ms |
|---|---|---|---|
| To 24 | Only live payments, and senders that go round their backlogs | 63% | 8; 9 |
| 24 to 42 | Earth and Luna make all final, at 3 to 9 million entries a second. Mars holds 14 of its 86 million in order | 76 to 88% | 36 to 138; 22 to 94 |
| 42 to 51 | Mars takes in 3.3 million a second | 75% | 20 to 48; 48 to 56 |
| 51 to 66 | Mars goes on. Ceres gets Mars's first entries at 51, and makes all final by 66 | 63 to 79% | 26 to 73; 62 to 132 |

- **Mars is only one of two that end last.** Ceres can make nothing final before minute 51, and then has 100 million entries to do. To end by minute 56 it needs 20 million a second, and SHA-256 alone allows about 32.
  So the target needs Mars's first groups to reach Ceres nearer to minute 46, which depends on the order in which links send.
- **The machine has no room for a p99 of 20.** It is 63% busy before any backlog arrives. At 75% the p99 is about 20 ms even at outposts that only serve payments.
  Making and pacing shards took 0.4 to 0.5 cores at each sender throughout, which is as much as taking in.
- Niceness halved the p99 and lengthened the catch-up, in one run each. It was not kept, for [the reasons that it lost before](tails.md).

## Several deliveries in flight

A delivery waited for the one before it, and for a step that was in flight. So a slow commit let one delivery through for each step.
Now a delivery waits for those only 8 ms, and a whole step's worth can be in flight. Quick commits still have one at a time, so a payment is behind no more bytes than before.

The pace is only the leader's. The ledger already bounded what waits for a step, and the links offer again what a leader loses. So no format changes.

These are rough figures, from one run each on five cores of a very busy host. A scratch build slept 90 ms after each write of Mars's log. Both runs verified.

    meridian bench conjunction --payments 16000000 --rate 10 --replicas 1 --outposts 4

| | One delivery at a time | Several (16ce0a71) |
|---|---|---|
| Entries that most steps took in | 120,000 to 200,000 | 524,000 or more, which is the limit |
| `catchup_s`. The floor is 1,557 | 3,619 | 2,211 |
| `committing_steps`, wall seconds | 28 | 5 |

Two earlier pairs ran side by side on those cores, and showed little. With a quarter of the link's rate they took 3,641 and 3,469 s. At the full rate they took 3,891 and 3,937, since the CPU was then the limit.

## Decoding each block once

This is f94f1c36. The cache had room for what one step takes in until the next has merged it. Two things defeated it.

- A step shared its limit in proportion to what each stream had parked, so the streams drifted apart in stamp. From format 7 it [takes the lowest stamps first](../docs/formats/streams.md#sharing-a-step).
- The merge's own read made a block the most recently used. So the cache kept blocks that were done with, and dropped those that waited. A merged block now goes first.

`BenchmarkCatchUp` now brings groups of 256 blocks, as a link does. Its new case has everything parked behind the first group of each stream, as a traced run of 40 million payments had at minute 42.
These are rough figures: three runs each in turns, with 40 million entries in about 9,800 blocks, six threads and five Xeon cores of a busy host. The two changes were measured only together.

    go test ./internal/ledger -run - -bench 'CatchUp$' -benchtime 1x -entries 40000000 -step 128

| | Blocks that the merge decoded again | CPU, ns an entry | Million entries a second |
|---|---|---|---|
| Behind a hole, before | 5,519 to 5,630 | 365, 362, 378 | 8.7, 9.2, 8.9 |
| **Behind a hole, after** | 1,161 to 1,263 | 329, 319, 338 | 9.0, 9.4, 9.3 |
| Arriving, before | 6,841 to 6,889 | 371, 364, 344 | 8.2, 8.1, 8.5 |
| **Arriving, after** | 4,882 to 5,051 | 353, 339, 326 | 8.2, 8.7, 8.9 |

Behind a hole, what is still decoded twice is the first groups, which come one stream at a time. Groups that are taken in as they arrive are mostly too far apart for the cache, so half of those blocks still are.

## Other cases

Each of these verified, on five cores of an overloaded host, so their times say little. No replica took over 466 MiB.

| `bench conjunction` | Times the floor |
|---|---|
| `--payments 10000000 --link-rate 0.25 --rate 10 --outposts 4 --trouble kill-receiver`, with the kill held back until 2 million entries were final. Finality at Mars went on within a wall second | 1.22 |
| `--payments 6000000 --link-rate 0.15 --rate 15 --accounts 10000 --outposts 4 --trouble kill-receiver`. The kill came before any intake | 1.45 |
| `--both-links --payments 7500000 --link-rate 0.25 --rate 30 --accounts 7500 --replicas 1` | 1.35 |

The last two builds also had the finer sharing of threads, below.

A second model's [review](one-row.md#the-review) ran both changes beside 09e19816, and found no fault in them. It added two tests to the simulator, and each fails with its change switched off:
`TestDeliveriesShareASlowCommitAndOutlastTheirLeader` and `TestEveryReplicaTakesTheLowestStampsFirst`.

## What lost

| Design | Result |
|---|---|
| **A surplus** (c759f54e). The leader delivers twice what a step takes in, so that a group of each stream is parked and the step can keep them level | Arriving, side by side: 24 ns less decoding, and 348.6 against 343.2 ns in all, which is noise. Parked blocks are also synced, read back and sent to the vault, which that benchmark leaves out |
| **Head starts** (a0009f03). A trainer for each stream follows a backlog, and reads its blocks while they are still decoded | Training decoded 3,050 to 4,300 blocks again in place of 5,900. Behind a hole, waits for models fell from 590 ms to 410. But CPU was 327, 333 and 350 ns against 329, 319 and 338, the rate was the same, and it took up to 45 MiB. It was not tried with habits |
| **Finer sharing of threads** (e3824fe0). A free thread joins between blocks, and a caller that waits lends its place | Behind a hole: 8.5, 8.2, 8.1 and 9.1 million a second, against 8.1, 8.3, 7.5 and 7.7. That may be a gain, but the ranges overlap, and its effect on payments was not measured. It is worth a run on a quiet machine |

## Groups behind a hole: not built

A block can't be decoded without its model, and each model is trained on blocks that the model before it codes. In every run that we traced, nothing was final at Mars before minute 42, so the hole lay near the start of a stream, before its models.

| How the models could come | Cost on the link, for the reference workload |
|---|---|
| With every epoch. A model has 107 to 268 kB, and zstd saves under 1% | 0.029 bytes a payment. That takes 4.21 to 4.24, past the limit of 4.22, and adds 50 mission seconds to a full catch-up |
| Only from a sender that is blind | About 9 s. But a return in mid-epoch finds no model until the next, and models would need a place of their own in groups, relays and the log |
| No model: blocks go plain | 0.73 bytes a payment, or 17% |
| None is sent, but a sender puts the training blocks first. They are a quarter of a stream, and alone give every model | Nothing. It needs a sender that hears reports, and by then the hole is its first concern |

The gain has a bound. Final entries must still be decoded, merged, summed and hashed once the hole has filled, which is all that an outpost with a held backlog does.
That took 152 ns an entry, at 16 million a second, in one run of the benchmark's `last-stream`. So at best the work after the hole halves.
If half of this backlog lies behind the hole, that saves 2 to 4 wall seconds. **At real speed those are seconds too, so even the blind sender's 9 s cost more than they save.**
At 60x they are minutes, but Ceres would still end as late. The design pays only where Mars is slower than its link at real speed, and a link brings 58,000 entries a second.

If it is built, most of the gain needs no new replicated state. The chain's hash, the index and the next models can be worked out ahead as a cache, which counts only once the first sent model equals the one that is trained.
The sums can wait, since the merge's decoding serves them too.

## Wrong guesses

**That the step's threads were mostly waiting.** In steady state a step of 530,000 entries takes about 47 ms on four threads, where its CPU allows 43. Only a stream's first million entries wait much, for their models.

**That training's waits set the rate.** Head starts cut them by 30%, and the rate did not move.

## What is left

- Hashing is a quarter of the CPU: about 40 ns for the chain and 35 for the history, on the Xeon. The chain's blocks are independent, so AVX-512 could hash 16 at once.
- With slow syncs, a step's commit and its work still take turns. A second step in flight would hide one behind the other, and hold up the payments behind it.
- A delivery may be a tenth of the inbox, which is up to 840 kB. Smaller ones might shorten Mars's acknowledgements.
