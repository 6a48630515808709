# Earlier figures

A model moved this here, whole, when [the manual's page](../docs/performance.md) was cut down to the figures of the fifth release. "This release" below means the builds after 6cd1a65.

Unless a section says otherwise, every figure comes from `meridian bench`, with fsync, tokens and keys on, in a run
that passed the checker. [Benchmarks](../docs/benchmarks.md) defines the workload and each field, and [waiting](../docs/waiting.md) has the
times to finality. Where a cell has several figures, each is one run. **Bold** marks a missed target.

Each figure is the latest from its test bed, and most have not been measured on this release. **A figure is of the third release (3c9c54b), or of a build shortly before it,
unless it names another commit.** Those marked † are of the first release (858b617) or shortly before it. The second release is 3bbeb9b. [The journal](baseline.md) compares versions.

| Test bed | Is |
|---|---|
| The fast host | A virtual machine with 32 AMD EPYC cores and one ext4 disk, for all replicas, the emulator and the load |
| The slower host | The same on paper, but about half as fast |
| Separate machines | A 6-core virtual machine for each replica, 8 cores for the load, and four machines for the emulator's links. Their virtual network has a round trip of 1 to 3 ms. Such machines vary in speed by up to two times |

## The fifth release

These are medians of three runs for each commit, in turns, on a virtual machine of 32 AMD EPYC cores that ran nothing else, on a shared host. All replicas shared one disk.
This release also had its vaults on that disk. The journal has the commands, every run and the causes of misses, for [acknowledgements](wake-ups.md#a-commands-stages-at-peak),
[single payments](shared-connections.md), [batches](three-passes.md) and [the history](history-pages.md).

| Run | Figure | This release (314bd24) | The first (858b617) | Target |
|---|---|---|---|---|
| `bench steady --duration 3s`, with far links of seconds | `ack_p50_ms`; `ack_p99_ms` | **2.9; 6.3** | 2.8; 5.5 | No slower |
| `bench capacity --outposts 1 --payments 6000000` | Million a second | **1.50** | 1.58 | 1.5 times |
| With `--keys random` | Million a second | **1.21** | 0.98 | 1.5 times |
| With `--batch 1 --payments 400000`, on 16 cores, at 05b892d | Thousand a second | **113** | 125 | 1.5 times |
| That with `--join`, the Go client's default, at 314bd24 | Thousand a second | 137 | | |

| Run | Figure | This release | The fourth (6cd1a65) | Target |
|---|---|---|---|---|
| `history` of 15 million entries; `verify` of five such, at 314bd24 | Wall s | 1.2; **2.0** | 4.3; 2.6 | Half |
| A restore of 100 million entries from a folder vault, until three replicas vote, at ce0915d | Wall s | 40 | | 60 |

### Limits that every release keeps

These are medians of three, on the same kind of machine. [The journal](limits-kept.md) has every run. Most worst figures are from a run that other tenants slowed.
The conjunction, at 91e76755, had 24 cores while other benchmarks used the rest. At 49d9ea53, `steady` and `failover` ran at once on 16 cores each, and the careless token alone.

| Run | Figure | Limit | The fourth (6cd1a65) | This release | Its worst |
|---|---|---|---|---|---|
| `bench conjunction --payments 10000000` | Largest replica, MiB | 512 | 443 | 449 | 449 |
| | History; keys, bytes a payment | 6; 32 | 5.01; 22.7 | 5.06; 22.6 | 5.07; 22.7 |
| | `credits_s`, in minutes | 25 | 22.7 | 22.6 | 22.9 |
| | `credits_excess_p99_s`; `live_excess_p99_s` | 180; 60 | 36; 43 | 11; 22 | 19; 27 |
| | `statement_p99_ms`; `restart_s` | 50; 5 | 13; 0.6 | 13; 1.3 | 41; 2.0 |
| `bench codec` | Bytes a payment | 4.22 | 4.205 | 4.204 | 4.205 |
| `bench steady --duration 12s` | `finality_excess_p99_s` | 15 | 8.4 | 8.2 | 10.9 |
| `bench failover --duration 15s` | `kill_gap_ms`; `pause_gap_ms` | 150; 750 | 91; 500 | 88; 425 | 91; 581 |
| [A careless](#beside-a-careless-client) holder; gateway, with 1,000 single payments at a time | Others' payment p99, times that alone | 3 | 1.4; 1.5 | 1.6; 1.5 | 1.7; 1.6 |

## Waiting holders

`bench holders` keeps 10,000 holders waiting at one replica. Each range is of three runs of a6da4d66 with `--duration 4s`, on 32 cores that ran nothing else, in ms at p99.

| | Target | Plain | `--tls` |
|---|---|---|---|
| Payments alone | | 3.6 to 3.7 | 3.6 to 4.2 |
| Payments beside the holders | Twice that | 4.5 to 5.6 | 4.6 to **8.6** |
| News reaches a holder | 50 | 7.7 to 10.8 | 7.4 to 10.2 |
| Payments while all reconnect at once | 100 | 6.9 to 10.7 | 69, **101 and 113** |

## Waits

These are for [the settings that move a wait](../docs/waiting.md), in mission time unless they are in ms. Ranges are of three verified runs on 32 AMD EPYC cores that ran nothing else.

| Case | Target | Measured | Command |
|---|---|---|---|
| With credit on arrival, earth-1 can spend a payment from earth-2, at p99 | 6.3 s | 5.3 to 5.7 s | `bench steady --credit on-arrival --duration 15s`, at 7d04feec |
| The same, with Ceres dark | 6.3 s | 5.6 to 5.7 s | The same, with `--dark ceres` |
| What credit on arrival adds to an arriving backlog's CPU | 5% | 4.8, **5.5 and 19%**, on four cores beside other benchmarks | `go test ./internal/ledger -run - -bench 'CatchUp$' -entries 20000000 -credit on-arrival`, at 91e76755 |
| The last of a million accounts on Mars can spend its wage, after the link's return | 25 min | 24.4, 24.6 and **26.1** min | `bench conjunction --wages 1000000 --payments 160000000 --replicas 1`, at 6f016e0c |
| What their advices add to a catch-up | 3% | 0 to 2.5%, from one simulated seed | `go test -tags long ./internal/link -run FullAdvices`, at 6f016e0c |
| The slowest acknowledgement while a million dated payments fall due | 50 ms late | 25 to 31 ms, with a p99 of 17 to 21 | `bench dated`, at d45797d6 |
| A replica's memory meanwhile | 512 MiB | 446 MiB. An earlier run with ten million waiting took 447 | The same |
| A replica's memory with a million open holds | 512 MiB | 425 to 428 MiB | `trial.BenchmarkAMillionHolds`, at bf84ab4 |

The catch-up with a million accounts took 2.1 to 2.3 times the least that its link allows, and the largest replica took 628 MiB.

The next table gives the time until a payment is final at its payee's outpost, on the [reference workload](../docs/benchmarks.md#the-workload). Each row is one verified run of 858b617 on a busy machine.

| Setting | Median | Mean | Who loses | `meridian bench` |
|---|---|---|---|---|
| None | 24.1 min | 23.8 min | | `steady --rate 40 --duration 30s` |
| Leads | 7.0 s | 9.5 min | Payments among Mars and Ceres: 44 to 48 min | The same, with `--leads` |
| Mars dark for 14 days | 7.2 d | 7.2 d | Everyone | `conjunction --both-links --speed 10000 --rate 0.3 --link-rate 0.02 --dark-rate 3000 --batch 1 --duration 121s` |
| The same, planned | 25.6 min | 1.5 d | Payments to or from Mars: 7 days | `conjunction --planned --drain 4h --both-links --speed 3000 --rate 1 --link-rate 0.02 --dark-rate 3000 --batch 1 --duration 393.2s` |

A full backlog adds up to 3 hours to a wait that ends in a catch-up. At the end of a plan, Mars's 73 million entries become final together, which holds up other finality for 7 wall seconds on six cores.
With Mars's links up for 8 hours a day, `--favor earth-1` cut earth-1's median from 4.4 hours to 18 s, and raised Mars's from 4.3 to 5.3 hours (3bbeb9b, at 600x).

## Sheets of a million rows

`scripts/time-sheets.sh` times these at one outpost of three replicas, on 32 cores. They are medians of three runs, and [the journal](bulk.md) says where the time goes.

| Command | Seconds | Target |
|---|---|---|
| `account open --file` | 2.9, in one run | 3.3 |
| `token issue --file` | 6.4 | |
| `pay --file --results` | **8.8** | 5 |

A token with no label takes 36 bytes of each replica's disk.

## A bank's books

`go test ./internal/cli -run - -bench Books -benchtime 1x -payments 1000000` gives the first column, and `-accounts 2860000 -payments 6000000` the second.
Each range is of three runs on 32 cores. The first column is of bf84ab4. The second is of 86b4108, and other tenants slowed two of its runs. [The journal](books.md) explains the misses.

| | Target | 21,000 accounts | A million |
|---|---|---|---|
| The bank's entries | | 460,000 | 3.6 million |
| `account list --as-of`, s | | 0.09 | 1.2 to 1.7 |
| `statement --all-accounts --json`, s | 2; 60 | 0.8 | 6.5 to 14 |
| With `--by-account`, s | 2; 60 | 1.7 to 1.8 | 17 to 29 |
| The commands' most memory, MiB | Flat | 133 | 130 |
| The feed, thousand entries a second | 500 | 523 to 579 | **481** to 521 |
| The busiest account's past balance, median ms | 5 | 2.3 to 2.7 | 3.7 to 4.3 |
| The 100th busiest's | 5 | **6.4 to 10.1** | **9.8 to 10.5** |

## A conjunction

`bench conjunction`, at 60x with a virtual machine of 8 cores for each replica, and no vaults. Mars is dark while 483,840,000 payments are made. Then only its
channel with earth-1 returns, under peak load. This is one run. [The journal](harder-size.md) has the causes of the misses, and a run with 20 million accounts.

| | Target | At e6b2dca |
|---|---|---|
| Mars can spend its credits, mission minutes | 25 | 23.4 |
| A new credit can be spent: p99 beyond light time, mission s | 180 | **225** |
| Catch-up, mission hours | 2.58 | **2.64** |
| Times its floor | | 1.12 |
| Wire bytes over coded bytes | 1.10 | **1.18** |
| A new payment shows at Mars: p99 beyond light time, mission s | 60 | 54 |
| Largest replica's memory, sampled, MiB | 512 | 447 |
| The same at 10 million pending; at full backlog | flat | 433; 440 |
| History with indexes; keys, bytes a payment | 6; 32 | 4.87; 22.6 |
| Balance at full backlog, p99 ms | 5 | **29** |
| Statement of 50 rows at full backlog, p99 ms | 50 | 47 |
| Acknowledgement during the catch-up: median; p99, ms | p99 10 | 13; **84** |

- The dark phase is faster than real traffic, so its stamps lie closer and code smaller. By calculation, real stamps would add 49 mission seconds to the catch-up.
- Finality at Mars starts 22 to 46 minutes after the link returns, depending on which part of the
  backlog was on its way. In this run it stood still for about 45 minutes twice.
- Below about 80 million payments a link has room to repeat its small backlog and add parity, so wire bytes read high.

![Backlog, finality and memory through a full conjunction](../docs/conjunction.svg)

The plot is the `--timeline` of an earlier run.† Two replicas were killed at full backlog, and restarted in 0.5 and 0.9 wall seconds, against a target of 5.
Another was wiped: it fetched over 5.5 GB, and answered reads again after 144 wall seconds.
The leaders of earth-1 and Mars were both killed 98 minutes into the catch-up.

| Variant, at full size on separate machines † | Catch-up | Target |
|---|---|---|
| Both of Mars's links return | 1.88 h, **1.38 times as fast** | 1.6 times |
| The same at 15x | 1.56 h, 1.66 times as fast | |
| Both ends' leaders are killed | 0.2% longer | 5% |
| 0.5 Mbit/s for 10 hours a day, at 120x | 9.58 h, 0.99 times light time plus 5 bytes a payment | 1.25 times |

From the third release on, two links take alternate groups. With one replica for each outpost they took **2.21 h**, against a target of 1.5. [Beside the second release](catch-up.md#against-the-second-release) they were
22% quicker at a sixth of the light times, and **slower** at a sixteenth of the rate. A new credit's p99 was **1,731 s** beyond light time, against 180, since [a second link doesn't hasten advices](advices.md#with-both-links).
The slow channel's catch-up just fits in one day's window. With real stamps it would need a second day.

### The catch-up's CPU

`go test ./internal/ledger/history -run '^$' -bench Stages` times each stage alone, and the least that it must do.
This is one run with six threads on a busy 32-core host, in ns of CPU an entry. [The journal](finalizing.md) has what each change gained.

| Stage | Takes | Floor |
|---|---|---|
| Decoding | 35 | 8 |
| Training, with its decoding, for each entry that trains | 76 | Not measured |
| A block's set of accounts | 12 | 1 |
| Merging, with a copy of each block | 15 | 2 |
| Sums by account | 12 | 3 |
| SHA-256, for a chain or the history | The floor | 26 |
| Finalizing a held backlog, in all | 118 | 38 |

This is one catch-up of 100 million payments for each version, in turns on the slower host, which withheld about three times as much CPU from the second release.
The last row is one run of `go test ./internal/ledger -run '^$' -bench CatchUp` with six threads.

| | Target, times the second release | The third release | The second release |
|---|---|---|---|
| ns of CPU an entry: at Mars; at an outpost that held the backlog | 0.5; 0.5 | **329**; 136 | 532; 272 |
| `catchup_over_floor`, whose target is 1.1 | | **1.27** | 1.72 |
| Acknowledgement p99, ms | 0.5 | 65 | 150 |
| Cores in use after the link returns and before any backlog arrives | 0.75 | **13.2** | 10.9 |
| The whole run's CPU, s | | 4,554 | 4,565 |
| Million entries a second at one replica: taken in and made final; only made final | 2; 2 | **9.9**; 22.1 | 7.0; 8.3 |

### Real memos

The figures above are for the reference workload, where one payment in ten has a memo. Catch-up time and disk use grow
with the bytes that a payment takes. These are from [`bench codec`](../docs/reference/commands.md#bench-codec).

| Bytes a payment | Format 2 | Format 3 |
|---|---|---|
| The reference workload | 4.79 | 4.20 |
| Calderdale Council's published spending, with invoice numbers | 6.40 | 3.77 |
| North Tyneside Council's, which the codec was not tuned on | 2.33 | 1.39 |
| Each of the five `--habits`, with seeds 101 to 105 and 5 million payments | 6.4 to 10.2 | 1.0 to 6.8 |

The councils' payments were given made-up accounts and times. [The journal](codec-habits.md) has six more councils, which take 2.0 to 4.8 bytes, beside xz and zpaq.

Payments with habits take about three times as long to encode and to decode. At 60x on small machines, that outweighs their smaller blocks.
These conjunctions have four outposts, one run each, and all were verified.

| Conjunction | Catch-up, minutes | `ack_p99_ms` | `statement_p99_ms` | `restart_s` | Peak MiB |
|---|---|---|---|---|---|
| 100 million with all five `--habits` | 97 | **85** | **234** | | 495 |
| The same on the second release | 78 | **189** | **129** | | **544** |
| `--payments 12000000`, with all five | 41 | **104** | **124** | 1.0 | 467 |
| `--payments 500000 --random-memos 0.6 --rate 50` | 47 | 11 | 16 | 0.5 | 442 |
| `--payments 25000000 --shares 5,5,5,85` | 42 | **23** | 9 | 0.7 | 441 |

In the first two, each outpost has one replica, on a machine of 6 cores that shares its processors. A balance's p99 was 28 and 36 ms there. The others have three
replicas each, all on one busy host of 32 cores. [The journal](codec-statements.md#100-million-payments) says where the time goes.

## Links that are not ideal

Figures are times the floor, from one run of the link simulation, in which the full conjunction takes 151 minutes. Those marked † are of an earlier release's sender.

    go test -tags long -timeout 0 -v ./internal/link -run 'TestFull(Trouble|Flap|Outage)'

| Case | Target at full size | Full size | 60 million payments |
|---|---|---|---|
| As stated | 1.04 | **1.06** | 1.07 |
| Both of Mars's links | 1.08 | **1.17** | 1.10 |
| A true delay of 3 or 40 minutes | 1.05 times a right file | 1.01, 0.99 † | |
| Half the rate | 1.12 | 1.10 | 1.11 |
| A twentieth of the rate | 1.12 | **1.18** † | 1.19 |
| A tenth for 30 minutes | 1.12 | 1.10 | 1.07 |
| 40% loss | 1.12 | 1.09 | 1.10 |
| Lit for 4 minutes and dark for 2: both ways; one way | 1.15 | 1.08; 1.09 | 1.13; 1.13 |
| Lit for 30 and dark for 14; 75 and 37 one way | 1.15 | 1.05; 1.11 | |
| Only the return path is dark, for 90 minutes | 1.25 | 1.08 | 1.07 |
| 0.5 Mbit/s for 10.5 hours a day, and 124 kbit/s through Ceres | 1.10 | **1.11** | |
| 30 s of darkness, 11 or 30 minutes before the backlog ends | Costs 5 minutes | 4.8, **6.8** | |
| Live p99, in minutes: 4 and 2; 40% loss; half the rate | 10; 46; 46 | 5; 10; 20 | 5; 13; 18 |

On a flapping link, finality stands still for **28 to 92 minutes**, until the sender has seen the rhythm or its repairs get through.
At a sixteenth of the rate, 24 rhythms take 1.07 to **1.29** times the floor.
Over 30 days of Mars passes at peak load, p99 finality was at most 181 s † beyond what the actual contacts allow, against a target of 300.

[The journal](two-links.md) has the cause of each miss, and runs on real processes. To repeat one, add `--both-links` or `--trouble` to this:

    meridian bench conjunction --payments 7500000 --link-rate 0.25 --rate 50 --accounts 7500 --replicas 1

## Production mode

Real processes at speed 1 on one busy 32-core host, over loopback, behind a test's own 2 Mbit/s cap with 1 s of delay and 2% loss.
The floor is light time plus the coded bytes, allowing for the loss and IP's headers.
The sender was never more than 8 ms ahead of the rate. A small backlog also pays up to 4 s to notice that the partition has healed.

| Catch-up with the far leader killed midway, times the floor | Target | 54 million payments, 967 s | 4 million, 73 s |
|---|---|---|---|
| With a [receiver](../docs/operations.md#receivers) | 1.1 | 1.05 | 1.10 |
| With none | 1.1 | 1.05 | 1.15 |

On separate machines, behind their network's own cap and with one replica at the far end down throughout, 50 million payments took 957 s, or 1.06 times the floor.

After a partition of 20 s, all that had been paid was final at both ends in 3.8 to 4.0 s over five runs. The target is 8.
A partition too short to count as darkness is repaired only once a report shows it, which took 4 to 7 s for partitions of 1 to 6 s. In the link simulation, whose commits take
1 to 2 s, recovery takes 6 s after a partition of 20 s and **11 s** after one of 3 s. Over two links in a row it takes **9 to 13 s**.

    go test -tags long ./internal/cli -v -timeout 1h -run Capped \
        -capped-rate 2000000 -capped-payments 4000000 -capped-partition 20s

## Latency and throughput

Nothing else ran on the host. "16 cores" is `taskset -c 0-15`. On the fast host `steady` ran for 30 s and `failover` for 33,
and on the slower host for 8 and 15. The slower host's `failover` is from before the last changes to the apply loop.

| `bench` | Field | Target | Fast host † | Slower host |
|---|---|---|---|---|
| `steady` | `ack_p50_ms` | | 1.1, 1.1, 1.1 | 3.7, 3.1, 4.1 |
| | `ack_p99_ms` | 10 | 2.0, 2.1, 2.0 | 6.8, 5.6, 7.8 |
| | `finality_excess_p99_s` | 15 | 7.7, 7.7, 7.6 | 7.9, 7.9, 8.0 |
| `failover` | `kill_gap_ms` | 150 | 27, 26, 24 | 37, 57, 51 |
| | `pause_gap_ms` | 750 | 432, 435, 434 | 438, 441, 442 |
| | `finality_excess_p99_s` | 120 | 32, 33, 29 | 41, 41, 42 |
| `capacity --outposts 1`, on 16 cores of the fast host | Million a second | 1 | 4.15, 3.91, 3.87 | 1.59, 1.67, 1.60 |
| with `--keys random` | Million a second | 0.3 | 1.76, 1.62, 1.64 | |
| with `--overload` | Goodput over peak | 0.8 | 0.90, 0.90, 0.97 | |
| `capacity` | Million a second | 1 | 3.37, 3.38, 3.35 | |

- A killed leader's connections close, so its followers notice at once. A lost machine just goes silent, as a paused
  leader does, so it costs `pause_gap_ms`.
- With five outposts the limit is the 2 Mbit/s link to Mars, which carries about 3.7 million a second at 60x.
  On separate machines, 3.4 to 5.9 million a second were acknowledged while Mars was dark.†
- A replica takes 350 MiB in `steady`.†

| `steady --duration 20s` with | `ack_p99_ms` (target 20), fast host † | Slower host † |
|---|---|---|
| `--accounts 600000` | 2.5, 3.3, 3.4 | |
| `--replicas 5` | 3.2, 3.4, 3.6 | |
| `--rate 4000 --batch 100` | 2.4, 2.8, 2.7 | |

At 4,000 payments a mission second, `finality_excess_p99_s` is 20.

### Beside the second release

Three runs each, in turns, on a 32-core host that ran nothing else. Ratios are of medians. [The journal](wake-ups.md) says what holds each miss back.

| `capacity --outposts 1`, unless named | The second release | The third | Ratio | Target |
|---|---|---|---|---|
| 12 million in batches on 16 cores, million a second | 1.09, 1.35, 1.44 | 1.59, 1.67, 1.60 | **1.18** | 1.4 |
| 400,000 with `--batch 1` on 16 cores, thousand a second | 67, 76, 83 | 78, 84, 85 | **1.11** | 1.3, and 50 thousand |
| The same with `--join` | | 94, 87, 98 | | |
| A lone payment's median over 5 s, ms: `--batch 1 --clients 1 --accounts 1000` | 1.50, 1.24, 1.34 | 0.95, 0.94, 0.87 | 0.70 | 0.75 |
| JSON batches: the leader's CPU, µs a payment | 9.4, 8.8, 8.9 | 4.0, 3.4, 3.8 | **0.43** | 0.35 |
| JSON batches, million a second | 0.43, 0.46, 0.45 | 1.05, 1.19, 1.12 | 2.5 | |
| `steady`: cores that the 15 replicas use | 13.6, 14.6, 14.5 | 12.2, 12.3, 11.9 | **0.84** | 0.75 |
| `steady`: `ack_p50_ms` | 4.3, 3.5, 3.6 | 3.7, 3.1, 4.1 | **1.04** | 1 |
| `steady`: `ack_p99_ms` | 9.1, 6.4, 6.7 | 6.8, 5.6, 7.8 | 1.02 | |

For JSON, a script sent 240 batches of 8,000 to the leader, four at a time, without the checker. With 70 batches the ratio is 0.45.
A lone payment mostly waits for the disk, and shorter runs on other hosts gave ratios from 0.8 to 1.

## Growth

`steady` at speed 1 and 4,000 payments a second, with two Earth stations and every other outpost linked to both at 2 Mbit/s, 1.3 s and 2% loss. The replicas share 15 machines
of only 4 cores, so with 64 outposts each runs 13 and has no time to spare. A link's share is the busiest one's over 40 s. With 64 outposts, the first run and the second release's had the benchmark's probes at their full rate. [The journal](growth.md) has the causes.

| | Target | 16 outposts | Second release | 64 outposts | Second release |
|---|---|---|---|---|---|
| `ack_p99_ms` | 20 | **21** | **26** | **181, 164** | **354** |
| `finality_excess_p99_s` | 15 | 2.0 | 2.0 | 3.7, 3.5 | 7.3 |
| Share of a link, idle | 2% | 0.6% | 0.6% | 1.2% | **4.8%** |
| Under load | 12% | 7.5% | **12.7%** | 9.6%, 9.4% | **22%** |

With `conjunction --accounts 600000 --replicas 1 --rate 100 --payments 64000000`, the largest replica peaked at 467 MiB, against a limit of 512. That is one run on an overloaded host.
At 97dd133, with three replicas and all five habits, 8 million payments in the dark on 5 busy cores took the largest to 444 and 449 MiB in two runs, and to 458 and 468 with `--random-memos 0.3`. The full backlog has not been measured with that many accounts. [The journal](byte-bounds.md#one-budget) has the budget.

With 20 million accounts, on a machine of 32 cores. Each column is one run, and other tenants withheld a sixth of the CPU time that the second asked for. The journal explains the misses in [the catch-up](installing.md) and in [the rest](accounts.md).

    meridian bench conjunction --accounts 20000000 --replicas 1 --payments 100000000

| | Target | Near 5ff20fcf | Near df6cee1b |
|---|---|---|---|
| `max_rss_bytes` | 2 GiB | 1.82 GiB | 1.82 GiB |
| `restart_s` | 5 | 2.7 | 2.6 |
| `catchup_over_floor` | 1.2 | **1.41** | **1.51** |
| `ack_p99_ms`, `ack_max_ms` | 25, 100 | **40, 107** | **64, 202** |
| Bytes a payment: on a link; on disk, with the openings | 5.4; 7.5 | **5.62; 8.76** | **5.63; 8.75** |
| `up --accounts`, with 15 replicas | 30 s | **43 s** | |

With 60,000 accounts and all 15 replicas on that machine, one run took **1.29** times its floor, against 1.12. Its `ack_p99_ms` was **48**, against 20.

## One sick machine

Production mode on virtual machines of 2 cores, 2 ms apart, on busy hosts. One Go client pays 6,000 times a second at an outpost of three replicas, which has a 1 s link
to another. Each fault lasts 15 s, and was run on two sets of machines, on 621a335 and on e869894. Times are the worse of the two. Median and p99 are from 5 s on, and are given for both.
With no fault they were 18 / 45 and 17 / 30 in the leader's runs, 13 / 24 and 16 / 24 in the follower's, and 16 / 22 for the second release, on a quieter occasion. The targets are an answer
within 2.5 s, twice those figures, and an alarm in `meridian status` within 15 s. Misses are bold.

| The machine | As the leader: longest with no answer | Median / p99, ms | Alarm after | The second release | As a follower: median / p99 | Alarm after |
|---|---|---|---|---|---|---|
| Has a read hang | 1.1 s | 19 / 65, 14 / 26 | 2.0 s | No answer | 16 / 27, 16 / 27 | 1.8 s |
| Has a read hang while it sends a backlog | 0.1 s | 23 / **115**, 18 / **69** | 8.0 s | No finality | 15 / 25, 14 / 25 | 14.9 s |
| Has its stderr unread | 0.1 s | 20 / 83, 14 / 26 | 6.1 s | No answer | 15 / 25, 14 / 23 | 6.9 s |
| Has all writes hang | 1.0 s | 24 / 55, 16 / 30 | 1.8 s | 16 / 29 | 18 / 35, 16 / 32 | 1.8 s |
| Writes 40 times a second | 0.3 s | 13 / 25, 16 / 30 | 3.8 s | 16 / 23 | 17 / 30, 24 / **77** | 3.1 s |
| Writes 2 MiB/s | 0.5 s | 18 / 43, 18 / **543** | 9.2 s | 18 / 836 | 14 / 27, 18 / **92** | 4.5 s |
| Sends 300 ms late | 0.4 s | 20 / 64, 17 / 28 | 3.6 s | 1,054 / 1,249 | 17 / 45, 25 / **122** | 3.1 s |
| Sends 50 ms late | 0.1 s | 18 / 39, 16 / 27 | 3.8 s | 185 / 221 | 16 / 26, 28 / **71** | 3.8 s |
| Loses 5% of its packets | 0.1 s | 19 / 49, 14 / 24 | 5.1 s | 15 / 293 | 15 / 28, 17 / 28 | 4.5 s |
| Loses 30% | 0.7 s | 17 / 35, 16 / 26 | 1.9 s | 352 / 3,891 | 17 / 30, 24 / **75** | 1.3 s |
| Has a card of 5 Mbit/s | 0.4 s | 20 / 52, 16 / 29 | 5.0 s | 900 / 2,625 | 17 / 29, 18 / 31 | See below |
| Is paused for 300 ms in each second | 0.3 s | 20 / 64, 16 / 25 | 3.7 s | 18 / 325 | 15 / 38, 16 / 28 | 3.4 s |
| Shares its cores with eight busy loops | 1.0 s | 22 / **98**, 18 / 33 | 5.7 s | 50 / 176 | 19 / 38, 17 / 29 | 3.3 s |
| Is cut off from its peers | 0.5 s | 17 / 36, 16 / 29 | 2.9 s | 16 / 23 | 17 / 30, 23 / **58** | 2.4 s |
| Can send nothing | 0.5 s | 20 / 61, 18 / 35 | 1.5 s | 15 / 23 | 16 / 28, 27 / **79** | 1.6 s |
| Is cut off from clients | 1.1 s | 21 / 50, 19 / 35 | 1.5 s | 948 / 2,062 | 11 / 22, 16 / 26 | 1.9 s |
| Is cut off from the other outpost | 0.1 s | 17 / 46, 15 / 24 | 5.0 s | No finality | 12 / 23, 14 / 23 | 4.7 s |
| Can't send to it | 0.04 s | 18 / 53, 16 / 27 | 4.8 s | No finality | 12 / 23, 15 / 26 | 7.4 s |

A sick follower never left clients without an answer for over 0.1 s. In its second run the other follower, which every commit then needs, was slow too: it waited 12 to 30 ms before any fault.
A follower's card of 5 Mbit/s is enough for this load, and only [probes](../docs/replicas.md#a-sick-replica) show it. These runs had none; `raftgroup.TestFollowerWithANarrowCardIsNamed` holds that alarm to 15 s. The cap of 2 MiB/s takes up to 8 s to bite.

The other outpost's finality stalled for 5.4 s at most when the leader was cut off from it, and 8.8 s when a read hung in its backlog. The target is 12 s.

With no sick machine, the target is no hand-over in an hour. These ran for less:

| `meridian bench`, repeated | Replicas on cores | Minutes | Hand-overs |
|---|---|---|---|
| `capacity --outposts 1 --overload` | 3 on 2 | 47 | 0 |
| A blackout: `conjunction --dark-rate 2000` | 15 on 4 | 47 | 0 |
| `conjunction --payments 10000000 --link-rate 0.2 --rate 100` | 15 on 4 | 27 | 0 |
| `steady --rate 100`, and `conjunction --payments 5000000` | 15 on 2 | 47 each | 0 |

Two cores are far too few for 15 replicas. Missed heartbeats still cause elections there, and in most conjunctions on a busy host the retries of large batches fill a leader's queue, so that calls time out or are turned away.

## Beside a careless client

One token keeps up a bad habit for 15 s, while another holder makes 200 payments a second. These are Go benchmarks
on real processes, without the checker. The targets are at most three times the p99 alone, and 512 MiB.

```sh
go test -tags long ./internal/lab/trial -run '^$' -bench 'CarelessToken|LongMemos|ManyTokens' -benchtime 1x -timeout 30m
```

The first table is of 43b2982, and all this section is from before the second release. Admission has changed since, and only [single payments](#limits-that-every-release-keeps) were timed again.
On a quiet 32-core machine, where no replica took more than 422 MiB:

| The careless token | Others' payment p99 in ms, alone | Beside it |
|---|---|---|
| A holder's, with 1,000 balances at a time | 2.4, 2.5, 2.2 | 2.8, 2.9, 3.0 |
| A holder's, with 7,000 idle feeds | 2.3, 2.7, 2.2 | 2.5, 2.8, 2.6 |
| A holder's, with batches of long memos | 2.4 | 4.1 |
| A gateway's, with 1,000 balances at a time | 2.3 | 3.3 |
| A gateway's, with batches of long memos | 2.1 | 4.4 |
| A gateway's, with refused batches | 2.1, 2.6, 5.8 | 5.3, 5.3, 6.2 |
| A gateway's, with replayed batches | 2.4 | 4.6 |
| A gateway's, with full statements | 2.7 | 4.4 |

The other habits have one run each, on a busy host: 8 cores for a holder, and 6 for a gateway. The p99 alone moved
from run to run there. [The journal](shares.md) has every habit.

| One token's habit | Others' payment p99 in ms, alone and beside it | Peak memory |
|---|---|---|
| A holder's stalled uploads or unread feeds | 5.0 to 9.7, and 6.0 to 6.4 | 217 MiB |
| A holder's 10,000 idle connections | 5.0 and 7.7 | 383 MiB |
| A holder's gzip bodies, or bodies of unknown length | 5.2 to 5.5, and 7.4 to 10.6 | 335 MiB |
| A holder's refused batches | 3.7 and 7.7 | 242 MiB |
| A gateway's gzip bodies | 3.4 and 6.5 | 356 MiB |

With two million memos of 140 CJK characters, a replica takes 438 MiB, and the slowest other payment takes 442 ms.
With 300,000 tokens it takes 292 MiB.

## Beside other systems

Three nodes on loopback sharing one disk, on 16 cores with the load, over 60,000 Zipf accounts. The
systems took turns on the fast host.† They do different work for each payment, as the second table shows.

| Payments a second | Meridian, one outpost | TigerBeetle | PostgreSQL 15 |
|---|---|---|---|
| In batches | 4,146,000, 3,914,000, 3,870,000 | 350,000, 321,000, 326,000 | |
| One at a time | 66,000, 70,200, 65,800 | 4,760, 4,400, 4,330 | 8,300, 7,700, 7,780 |

TigerBeetle's best, in a run by itself, was 413,000. So the ratio in batches is 9 to 13.

| | Its run | How its work differs |
|---|---|---|
| Meridian | 50 million payments in batches of 4,000; 600,000 from 64 clients | Checks a token, keeps a text key, hashes the history and finalizes. Its history is compressed and has one index |
| TigerBeetle | Its own benchmark with sequential ids and the commit stall off: 3 million transfers in full batches; 40,000 from 32 clients. Built from its commit 52ad553 | 128-byte transfers, many more indexes, direct I/O |
| PostgreSQL | `pgbench` for 12 s with 64 clients calling one function, with one of two standbys synchronous | A row, a unique key and two updates, in a transaction of their own |

## Other paths

| `capacity --outposts 1` on 16 cores, million a second † | 10 million keys | 100 million |
|---|---|---|
| Keys that rise with time | 3.5 | 3.7 |
| Random keys | 1.9 | 1.2 |

With two accounts in place of 60,000 it takes 4.8 million a second. The figures below are from six cores of a busy host, so a quiet one does better.

| | |
|---|---|
| A single payment, CPU of client and server † | 93 µs as JSON, 135 with gRPC |
| The same in a batch † | 0.4 µs with the Go client, 0.8 with gRPC |
| `pay --file`, a million rows of CSV, checked against 40 million recent payments, on 12 cores, before the second release. Reserving the rows is not included, and makes it 2 to 3.5 times as long on a busy host | 13 s for an operator, 14 for a gateway and 26 for a holder whose share allows it; 6 s when all rows are replayed. As .xlsx, about 35 s more |
| `pay --file` with fewer rows, likewise | 1.3 s to check a few. A holder's default share admits 100,000 at once |
| First page of a statement, among 20 million entries † | 0.7 ms for the busiest account, 8.2 for an ordinary one, 0.9 for a new one |
| Checking five histories of 489 million entries † | 80 to 105 s, from one 8-core machine |
| `up` † | 0.6 s |
| An idle replica, at 314bd24 on the slower host | **3.8%** of a core, against 1% |

## Before the seventh release's last check

A model moved these from the manual when [the seventh release was timed](release-timings.md). Each figure names its commit, and a † marks one from before that release.
"This release" means the builds after 09e19816. The machine was a virtual one with 32 AMD EPYC cores, on a shared host. The tables of [waits](#waits), [sheets](#sheets-of-a-million-rows) and [books](#a-banks-books) above were in the manual too.

### Acknowledgements and failover

| `meridian bench` | Figure | Limit | Measured | Commit |
|---|---|---|---|---|
| `steady --duration 8s --outposts 3` | Median acknowledgement, ms | | 2.8, 2.7, 2.8 | c0cec474 |
| | Its p99, ms | | 6.4, 6.2, 6.4 | c0cec474 |
| `capacity --outposts 1 --payments 12000000` | Million payments a second | 1.3 | 1.45, 1.49, 1.44 | c0cec474 |
| With `--payments 500000 --random-memos 1` | Thousand a second | | 246, 266, 282 | 4b8399ba |
| With `--payments 6000000 --keys random` | Million a second, median of three | | 1.21 | 314bd24 † |
| With `--batch 1 --payments 400000` | Thousand a second | 40 | 79, 77, 81 | c0cec474 |
| That with `--join`, the Go client's default | Thousand a second | | 95, 104, 92 | 69ae7348 † |
| `steady --duration 12s`, on 16 cores | `finality_excess_p99_s` | 15 | 8.4, 8.2, 8.2 | d0b97a74 † |
| `failover --duration 15s`, on the other 16 | `kill_gap_ms` | 150 | 68, 66, 45 | d0b97a74 † |
| | `pause_gap_ms` | 750 | 425, 439, 414 | d0b97a74 † |
| `codec` | Bytes a payment | 4.22 | 4.205 in each | d0b97a74 † |

The benchmarks pay with an operator's token, so each request also makes a record in the audit trail. In turns with those runs, 09e19816 had medians of 2.5 to 2.7 ms, and took 1.45 to 1.54 million payments a second, or 112 to 115 thousand singly.
On a busy host [this release slows more than that one](where-the-time-goes.md#what-the-audit-trail-costs).

A killed leader's connections close, so its followers notice at once. A lost machine goes silent, as a paused leader does, so it costs `pause_gap_ms`.

The targets for speed are acknowledgements as quick as those of 858b617, and 1.5 times its capacity. **None was met** when [the two last ran in turns](#the-fifth-release), at 314bd24 †. Batches have since become about 5% slower.
The journal has the causes, for [acknowledgements](wake-ups.md#a-commands-stages-at-peak), [single payments](shared-connections.md) and [batches](three-passes.md).

### Conjunctions on separate machines

Each column is one verified run of `bench conjunction` at 60x, with a virtual machine of 8 cores for each replica, and no vaults. The machines were 2 to 3 ms apart.
Mars is dark, and then only its channel with earth-1 returns, under peak load. [The journal](where-the-time-goes.md#at-full-size-with-sheaves-and-parcels) has the method and the causes of the misses.

| | Target | 60,000 accounts, at e9f635b1 | 20 million, near 8265ec42 |
|---|---|---|---|
| Outposts; live payments a second | | 5; 400 | 8; 2,000 |
| Payments in the dark, millions | | 484 | 500 |
| Faults in the catch-up | | None | Both ends' leaders killed |
| Mars can spend its credits, mission minutes | 25 | 22.7 | 24.7 |
| Catch-up; its floor, mission minutes | 153 for the first | 151; 142 | 266; 200 |
| Times the floor | 1.08; 1.10 | 1.06 | **1.33** |
| Wire bytes over coded bytes | 1.10 | **1.11** | **1.39** |
| A new credit can be spent: p99 beyond light time, mission s | 180 | 84 | **202** |
| A new payment shows at Mars, likewise | 60 | 43 | **2,919** |
| Largest replica's memory, MiB | 512; 1,918 | 497 | **1,968** |
| History with indexes; keys, bytes a payment | 6 for the first; 32 | 4.87; 22.6 | 7.58; 23.5 |
| Balance at full backlog, p99 ms | 5 | **28** | **28** |
| Statement at full backlog, p99 ms | 50 | 39 | **59** |
| Acknowledgement during the catch-up: median; p99, ms | p99 25 | 7.7; **40** | 11; **164** |

Real stamps compress less than those of the fast dark phase, which by calculation adds 46 mission seconds to the first.
With all 1.64 billion payments of a 38-day blackout, [one verified run](harder-size.md#the-verified-run) of fb481f9 † took **1.16** times its floor.

### Conjunctions on one machine

    meridian bench conjunction --payments 100000000
    meridian bench conjunction --wages 3000000 --payments 20000000 --replicas 1 --outposts 4
    meridian bench conjunction --accounts 20000000 --replicas 1 --payments 100000000

The first column is the quietest of three runs of c0cec474. The other two took 1.30 and 2.0 times the floor. The other columns are one run each of 78b03f34, and **other tenants withheld nearly a fifth of the CPU time from the last.** Limits are in brackets.
[The journal](catch-up-floors.md#the-floors) says what each miss is made of.

| | 60,000 accounts, 15 replicas | Three million paid in the dark | 20 million accounts |
|---|---|---|---|
| `catchup_over_floor` | **1.24** (1.12) | **1.45** (1.2) | **1.44** (1.15) |
| `ack_p99_ms` | **68** (20) | 12.6 (15) | **47** (15) |
| `ack_max_ms` (100) | **179** | 66 | **135** |
| `credits_s` (1,500) | 1,374 | **1,583** | 1,437 |
| `credits_excess_p99_s` (180) | 100 | 115 | 146 |
| `restart_s` (5) | 0.4 | 1.6 | 2.9 |
| Largest replica, MiB | 484 (512) | 668 (690) | 1,916 (1,918) |

On a quiet host the last release took 1.19 times its floor in the first, with a p99 of 36 ms. The third took 1.30, with 33 ms, at 9bea6826 †.
With 20 million accounts a payment takes **5.62** bytes on a link, against a target of 5.4. Near 5ff20fcf † it took **8.76** on disk with the openings, against 7.5, and `up` took **43 s** for 15 replicas, against 30.

The next figures are from [runs with a tenth of those payments](limits-kept.md), on 24 cores. Other tenants slowed the third.

| Figure | Limit | At 91e76755 † |
|---|---|---|
| History, bytes a payment | 6 | 5.06, 5.06, 5.07 |
| Keys, bytes a payment | 32 | 22.7, 22.6, 22.5 |
| `live_excess_p99_s` | 60 | 20, 22, 27 |
| `statement_p99_ms` | 50 | 13, 13, 41 |

Growth to eight outposts, where no acknowledgement may take over 100 ms, was never timed on a quiet machine.

### Holders at c0cec474

`bench holders --tls --duration 4s` keeps 10,000 holders waiting at one replica. Each range is of three runs of c0cec474 on a busy host, in ms at p99.

| | Target | Measured |
|---|---|---|
| Payments alone | | 5.1 to 5.8 |
| Payments beside the holders | Twice that | 5.1 to 9.3 |
| News reaches a holder | 50 | 8.4 to 11.6 |
| Payments while all reconnect at once | 100 | **274 to 778**, and **112 to 174** on a quiet host |

### References at e9f635b1

These are one verified run each of e9f635b1, [on separate machines](#conjunctions-on-separate-machines). `bench conjunction --references` had 470 million payments, which is all that the disks had room for.

| | Target | With references | Without |
|---|---|---|---|
| The catch-up, minutes; over its floor | 170; 1.06 times that without | **177; 1.28** | 151; 1.06 |
| `details_s`, hours | 3.7 | **4.4** | |
| `credits_s` | As without | **1,466** | 1,360 |
| Largest replica, MiB | As without | 503 | 497 |
| The median acknowledgement, ms | As without | **14.7** | 7.7 |
| `find_p99_ms` | 50 | **123** | |

`bench capacity --outposts 1 --payments 8000000 --references` gave 1.04, 1.10 and 1.04 million payments a second at cfb0ff15, against a target of 1.
An id that thousands of payments share takes longer, since each of them is read.

### Recovery and age

Time-ordered keys are one run of `meridian bench age --sizes 14000000,140000000`, and small files one of `scripts/bench-age-s3.sh ./meridian --small-files --sizes 200000,36000000 --payments 200000`.
Random keys are medians of three, with `--keys random --sizes 16000000,48000000` at 30f0462f, on a shared disk. [The journal](age-shown.md) has every run.

| Million payments | Target | Time-ordered keys: 14; 141 | Small files, S3: 2; 37 | Random keys: 17; 48 |
|---|---|---|---|---|
| A wiped replica votes, s | 1.3 times | 1.9; 2.2 | 1.5; 1.6 | 3.4; **5.8** |
| A restored outpost takes a payment, s | 1.3 times | 2.4; 2.9 | 4.9; 5.8 | 3.2; **7.2** |
| A restart, s | 1.3 times | 0.8; 0.8 | 1.3; 1.3 | 1.3; 1.6 |
| Memory after it, MB | 1.3 times | 211; 236 | 269; 265 | 209; 226 |
| A dormant account's statement, ms | 1.3 times | 1.3; 1.1 | 1.2; **1.8** | 1.3; 1.5 |
| Bytes fetched after an absence, over those missed | 1.5 | 1.0; 1.0 | | 1.0; 1.2 |
| Fetched for a flipped bit, MiB | 8 | 2; 2 | 0.02; 0.02 | 2; 2 |
| Payments' p99 at rest, ms | | 3.6; 4.5 | 4.1; 4.7 | 10; 8.9 |
| The same in a return | Twice that | **9.8**; 6.8 | **12**; **9.7** | 7.8; 11 |
| In a mend | Twice | 5.8; 4.7 | **8.5**; 6.7 | 14; 12 |
| In a rebuild | Twice | **16**; 5.9 | 5.9; 5.4 | 11; 8.3 |

By calculation, an outpost that has made 20 billion of ten years' 160 billion payments recovers in about three minutes with time-ordered keys, and fills in its history in 90.
With random keys it must first copy 580 GB more: a rebuild takes over **22 minutes** and a restore over **37**, against a target of 15.

The stores by themselves open in 27 ms and 9 ms with the files of ten years, and the index of keys takes 3 MiB (`go test -run - -bench Age -benchtime 1x` in `storage/keys` and `storage/streamstore`).
A snapshot's sums grow by 4 MiB for each TiB, and a restore from peers alone guards 1.5 million entries a second.

### A bank's position

With `go test ./internal/cli -run - -benchtime 1x -bench Scheme -accounts 2860000 -payments 3000000`, a bank has a million accounts. Its position took 0.38 to 0.42 s against a target of 2, or 0.6 to 1.8 s with no cache. A day's books took 4.2 to 4.4 s. The manual named no commit.

### Other commands

The first three rows are medians of three runs. [The journal](history-pages.md) has the method for `history` and `verify`.

| Run | Target | Measured | Commit |
|---|---|---|---|
| `history` of 15 million entries | 2.15 s, half of 6cd1a65's | 1.2 s | 314bd24 † |
| `verify` of five such histories | 1.3 s, likewise | **2.0 s** | 314bd24 † |
| A restore of 100 million entries from a folder vault, until three replicas vote | 60 s | 40 s | ce0915d † |
| An idle replica's share of a core | 1% | **3.8%** | 314bd24 † |

### Other missed targets

| Target | Result |
|---|---|
| Callers who are being served notice nothing when others are refused | **They are slowed** |
| The bounds on a replica's memory add up to its `memory` | They do at the reference size, but **not in every larger network** |
| CI takes 15 minutes on 32 cores | **30** at 3bb2c85 †, beside other work. Its 731 core-minutes allow 23 at best |
| `internal/link` has under 9,500 lines without tests, as at 6cd1a65 | **13,100** at b565149e |
| Admission has about 950 lines | **About 2,450** at e175e0c4 † |
