# What stands between a catch-up and its floor

A model wrote this entry and the code. Figures marked "rough" are from 6 cores of an overloaded Xeon. The others are from a machine of 32 EPYC cores that ran nothing else,
but whose host often withheld CPU time. **No target of the three benchmarks' times is met, and no pair of quiet runs shows a gain in a whole catch-up.**
[Where the time goes](where-the-time-goes.md#three-benchmarks-stage-by-stage) has the runs.

## The regression that was not found

`bench conjunction --payments 100000000` had taken 1.27 times its floor, with a p99 of 66 ms, beside 1.19 and 36 ms for 09e19816. Sheaves were the suspect. We profiled the leaders of both builds, from minute 22 to 56.

| | 09e19816 | 49581381 |
|---|---|---|
| CPU seconds that the host withheld from the run | 38 | 683 |
| Making shards at earth-1; Mars; Ceres, CPU s | 10; 14; 14 | 10; 15; 14 |
| Keeping and rebuilding them at Mars, with any sheaf | 4 | 3 |
| Finality at Mars began, minute | 44 to 48 | 44 to 48 |
| Entries that Mars held in order at minute 44, millions | 29 | 2 |
| Over the floor; `ack_p99_ms` | 1.20; 56 | 1.60; 901 |

Both runs were stopped after the catch-up, so neither is verified.

- **Sheaves cost no CPU that the release did not spend.** A blind sender made parity all the time before, too.
- The release's own p99 was 36 ms in one quiet run and 56 in this one, so one pair of 36 and 66 shows little.
- The release's Mars had a start of 27 million entries, which is 5 s of its CPU, or 0.1 of the floor. That depends on where the blind sender's lap stood when the link returned.
  We take that for the cause, but did not vary the lap's phase to show it. We did not time e76acc80 against its parent.

## What was built

### One account goes ahead of its shard

A step's moves reach the rows in the background, and a payment used to install the whole shard of each account that it named. With 20 million accounts that is about 2,500 moves, or 125 µs.
Earth-1 names 17,000 accounts a wall second, so by arithmetic its apply loop fell behind for as long as a step was being installed.
Now a payment searches the shard for the one account's moves, and the background skips that account.

These are rough: `BenchmarkReturn`, three runs each in turns, before and after 956b3b26 and 569dfffe. A command has ten payments.

| A command's time on the apply loop, ms | p90, before | After | Longest, before | After |
|---|---|---|---|---|
| 20 million accounts | 0.80, 0.83, 0.81 | **0.12, 0.12, 0.12** | 16, 14, 13 | 1.3, 6.9, 3.9 |
| Three million wages | 0.44, 0.41, 0.36 | **0.11, 0.12, 0.12** | 14, 8.5, 4.0 | 4.6, 3.5, 2.5 |
| Those with credit on arrival | 0.46, 0.54, 0.50 | **0.13, 0.13, 0.13** | 9.7, 5.0, 12 | 5.0, 2.3, 6.6 |

CPU and wall time for each entry stayed within the noise. A shard's pages of credits are shared by its accounts, so a reader holds the shard's lock, and whoever changes them installs the whole shard first.

### Groups reach the ledger in order of stamp

The inbox gave one group after another, each with a million entries of one stream. It now holds the next group of each stream, and deals their pieces out by stamp (f769797f).
A piece's stamp is interpolated between its group's first and last, since reading one decodes the block's columns. Only the leader's choice changes, and no format.

A scratch build counted the blocks that Mars's merge decoded again, with `--payments 26000000 --replicas 1 --outposts 4 --rate 30 --speed 100`. Each is one run.

| | Of 5,300 blocks |
|---|---|
| Before, by [the earlier count](overlap.md#decoding-each-block-once) on the ledger alone | About half |
| A first try, in which a group behind a gap waited for nothing | 2,479 |
| **Every large group waits its turn** | **399** |

The first try lost because one early group made each later one of its stream look as if it lay behind a gap. That stream then ran to its end while the others starved.
The gain is at most the 24 ns an entry that the earlier trial saved, or 7% of Mars's CPU, and was not timed. The inbox takes up to 24 MiB in place of about 12, if the budget lends that.

### Parity in one pass

A product in GF(2^16) took four calls of the library for each shard, and a butterfly a fifth pass. One routine in AVX2 now does all (81b7100c). These are rough, from two runs each in turns.

| `go test ./internal/link/erasure -bench .`, ms | Before | After |
|---|---|---|
| 512 shards of a group's parity | 14.7, 16.9 | 7.8, 9.2 |
| Rebuilding a group | 42, 58 | 29, 41 |
| A stripe's parity; its repair | 15.5, 13.6; 100, 86 | 9.3, 8.9; 58, 62 |

That is about half of a blind sender's cost. The rest is reading the whole group again for each run of parity. Ceres also encodes its live entries again for each repeat, which was a quarter of its CPU in one rough run.

### Smaller changes

| Change | Why | Measured |
|---|---|---|
| A step takes in about two blocks of openings, closures and renames, and at least one of each stream (826bcd1d) | It could take 262,144, which the apply loop adds one by one | Only counted, by a test. A backlog of openings now takes more steps, and was not timed |
| Advised, arrived and later credits take 8, 4 and 4 bytes (569dfffe) | They took 12, 8 and 24, and the rule of 76 leaves 16. Each further 32 bits of a total take 4 | Three million advised accounts: 225 MiB became 213 |
| A start reads the advices' totals beside the rows (e03cab51) | In a rough profile of earth-1 with wages, each took 0.45 s, one after the other | `restart_s` was 1.6 in one run, so no gain is shown |

That profile also shows the replay waiting 0.75 s for a round that writes the whole advice. Whether a restart meets such a round is chance, and we did not profile the older build that took 1.4 s.

## The floors

The benchmark's floor has light and coded bytes only. These are the other parts that we measured. At 60x a wall second of CPU is a mission minute.

**100 million payments: the floor is 50.4 minutes, and the target 56.5.** Ceres can make nothing final without Mars's entries. Those are woven whole, so they reach Earth together at minute 27, and Ceres from minute 51.
Its three replicas then made 100 million entries final at 9 to 11 million a second. That is **minute 61, or 1.20**, which the release's quiet run reached.
The target needs 20 million a second, where a ledger alone on a quiet machine has reached 16 to 20. Mars needs 14 to 17 s for its 86 million, so it ends as late unless its hole closes by minute 44.
The machine is 51% busy before any backlog arrives, and 84% while nine replicas make it final. We have seen a p99 under 20 ms only [below 75%](overlap.md#where-the-runs-time-goes).

**Wages: the floor is 27.1 minutes, and the target 32.6.** The shares of the link are from a rough run at `--rate 150`.

| | Minutes | In all | Times the floor |
|---|---|---|---|
| Light, and 72 MB | 27.1 | 27.1 | 1 |
| The groups have 87 MB, since the streams are young and the floor codes no wages | 1.0 | 28.1 | 1.04 |
| A silent link gives large groups 64% of its rate. Advices and live entries take 25%, and small groups go twice in each lap | 2.8 | 30.9 | 1.14 |
| **Untraced:** the large groups were whole only at minute 37 | 6.0 | 36.9 | 1.36 |
| Mars's CPU, which follows the link since the groups are woven whole | 2.5 | 39.4 | 1.45 |

So this design's floor is about **1.23**. With one replica the benchmark restarts the sender shortly before the return, which is our suspect for the 6 minutes.
Repeats of live entries were our other guess, but they took under 6% of the silent link in a rough run with the same share of live load.

**20 million accounts: the floor is 55.4 minutes, and the target 63.7.** The host starved our one run, so it gives no floor. Mars's hole closed at minute 49, and it then took in 2.9 million entries a second on 5 to 6 cores.
Earth had Mars's entries only from minute 36 to 44, which looks like the wages' untraced wait, so Ceres began at 61 and ended with Mars.
The ledger alone takes 760 to 870 ns of CPU an entry (rough). Installing is a quarter of that, decoding 13%, snapshots 10%, and nothing else over 8%.

## Groups behind a hole: still not built

[The earlier entry](overlap.md#groups-behind-a-hole-not-built) has the design and its price: blocks behind the hole have no models, and sending those costs more at real speed than it saves.
Two full runs since then show that it would pay at 60x. Mars took in next to nothing until minutes 81 and 111, and was then short of CPU for most of the rest.
It needs a new record on the link, and a cache of chains and indexes at every replica. We had no time to build that and try to break it. Closing the hole by minute 44, as a sender can, would gain about as much.

## The other cases

Each verified. They are rough, with `--outposts 4 --rate 50`, and their times say only that this host was starved.

| `bench conjunction` | Times the floor | What the profile showed |
|---|---|---|
| `--wages 1000000 --credit on-arrival --payments 7000000 --trouble kill-receiver`, with three replicas | 2.9 | Twelve replicas shared six cores with a test. The collector took 41% of Mars's CPU, which we did not trace |
| `--accounts 3000000 --scattered --payments 12000000 --replicas 1` | 1.8 | Finding rows takes 15% of Mars's CPU. An outpost with few accounts among many numbers falls back on a Go map |
| `--habits wages --payments 12000000 --replicas 1` | 2.0 | Training takes 18%, and intake waits for it: a young stream needs seven models, and there is one trainer |

We changed nothing for those.

## The harder size, and what a change of leader costs

The run with both ends' leaders killed took [1.33 times its floor](where-the-time-goes.md#the-harder-size-with-a-third-of-its-backlog), with 1.39 bytes on the link for each coded byte. That ratio doesn't show that anything was sent again:
the link is always full, so it only restates the time. We put the run's parts into the link simulation one by one. Each row is one seed at the full rate, with five outposts and 4.2 bytes an entry.

| Each row adds to the one before | Minutes | Wire over coded bytes | Live entries' p99, s |
|---|---|---|---|
| The brief's size | 151.3 | 1.11 | 52 |
| 2,000 live payments a second | 157.5 | 1.13 | 52 |
| An advice of 1.5 million accounts, and of 100,000 from minute 47 | 164.7 | 1.19 | 52 |
| Mars's leader dies at minutes 35 and 80, and earth-1's at 55 | 166.8 | 1.20 | 34 |

At a quarter of the rate, with two seeds, one death of the sender's leader cost up to 1.5 minutes, and one of the receiver's nothing. The cursor and the followers' own shards do their job, so we changed nothing.

**The floor of this design at that load is about 1.16 times the benchmark's,** which counts neither live payments nor advices. A run of 303f2ccd with no kills then took 233 minutes, or 1.163 times its floor, with 1.21 bytes for each coded byte.
New payments showed within 52 s at p99, and earth-1's leader changed once by itself. Finality at Mars stood still for one round trip from minute 100, and had made that up by minute 195. No replica of Mars dropped a shard, and we did not find which group was short.

The first run's other 33 minutes were one such hole that closed at minute 236, and Mars's CPU after it. That run logged dropped shards, and its memory passed the ceiling, where every loan is called back.
Shards then have 4 MiB to wait in, which is 0.27 s of the link at 60x and 16 s at real speed. A turn of the keeper took up to 0.18 s in a rough run. **We infer that this made the hole, but did not reproduce it,** and did not trace the late new payments.
The least amounts use the whole budget, so more room there must be taken from another part.

With that many accounts `/metrics` answered 500 at earth-1, since a recent advice repeated the whole one's series (mended in fa6cf123).

## Slow acknowledgements on one machine

`--payments 100000000` ran once in each of three ways on 32 cores, and was stopped after its catch-up, so none is verified. A script read every replica's metrics each 6 s, and timed a sync and a wake-up of its own.

| | 09e19816 | b0e80910 | b0e80910, with all disks in memory |
|---|---|---|---|
| CPU withheld, s | 382 | 218 | 2 |
| `ack_p99_ms` | 119 | 137 | 63 |
| Minutes 54 to 60: payments over 16 ms at Mars; at earth-1 | 65%; 6% | 80%; 10% | 63%; 1% |
| A sync's p99 then, ms | 9.6 | 7.4 | 0.8 |
| A wake-up's p99 then; before any backlog, ms | 5.2; 0.9 | 5.3; 1.2 | 6.0; 1.2 |
| The worst replica's share of that time in commands beyond 2 ms | Not reported | 15% | 11% |
| Threads' time waiting for a core, over their time on one | 1.1 | 1.1 | 0.9 |

**It is not the log's disk, and the apply loop is a small part.** With a sync under 1 ms, Mars was nearly as slow, while earth-1 answered in time on the same machine. The slow payments are mostly at an outpost that is working through a backlog.
There a replica has six threads for about eight long computations, and the machine keeps each thread waiting about as long as it runs. On machines of 8 cores, 11 to 19% of Mars's payments took over 16 ms, and such commands took under 3% of the time.
So the cause that remains is [the wait for a thread](tails.md#three-causes), which we did not trace again. A target of 20 needs priorities, or a slower catch-up. One run of each can't rank the two builds.

## What is left

- The apply loop still goes account by account when a closing withdraws advices, and for a chunk's news to accounts with later credits or a withdrawn advice.
- With millions of accounts advised, a sender goes through all the chunks at every tick. That took a tenth of earth-1's CPU (rough).
- A step that writes a whole advice holds up finality at its author.

## Review

A second model read the changes to money and steps, and found no fault. These runs were on real processes, with three outposts.

- With a third outpost dark, two paid each other 10^17 minor units 400 times on arrival, so the sums passed 64 bits. Balances were exact after two failovers and a restart.
- Mars caught up on 200,000 payments of up to 2^36, and one of 10^17. Accounts could spend their advised totals and no cent more. Five that were sampled stayed exact through a failover, a restart and a restore from the vault.
- The released program began such a catch-up and was killed. This one resumed it with the same balances, and `verify` passed.
- Mars took in 100,000 openings through a failover, and could then pay one of the last.

No test had several readers in one shard at once. `TestNeighboursGoAheadOfTheirShardOnce` now does, after a checkpoint that is cut part of the way through a page.
Not tried: both releases in one outpost, a restore that loses entries, and more seeds of the simulations.
