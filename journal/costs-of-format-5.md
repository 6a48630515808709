# What the vault and format 5 cost

A model ran these and wrote them up. **No cost stands clear of the noise.** Batches were 3% slower at the median in one series and 4% in another, and a sheet 4% and 9%, so a small cost is likely.
Old and new ran in turns, old first, on a virtual machine with 32 AMD EPYC cores that ran nothing else, on a shared host. Every `bench` run was verified.
The sheet and its commands are those of [the fourth release's timings](bugs/costs.md#method), without the `verify`.

## Beside 6cd1a65

| Figure | 6cd1a65 | ce0915d |
|---|---|---|
| `bench steady --duration 12s`: p50, ms | 6.22, 5.34, 4.80 | 5.39, 5.57, 4.75 |
| Its p99, ms | 11.9, 9.2, 8.2 | 9.5, 10.4, 8.3 |
| Its `finality_excess_p99_s` | 8.3, 8.1, 8.0 | 8.2, 8.1, 8.1 |
| `bench capacity --outposts 1 --payments 15000000`, million a second | 1.51, 1.48, 1.49 | 1.41, 1.58, 1.45 |
| Its largest replica, MiB | 425, 427, 428 | 429, 432, 431 |
| `bench failover --duration 15s`: `kill_gap_ms` | 62, 41, 49 | 58, 43, 47 |
| Its `pause_gap_ms` | 414, 438, 438 | 415, 437, 436 |
| Its `finality_excess_p99_s` | 42, 38, 36 | 41, 41, 40 |
| A sheet of 100,000 rows, s | 2.40, 1.61, 1.51 | 1.99, 1.75, 1.74 |

An earlier series, with the vault but before the new admission gate:

| Figure | 6cd1a65 | 8091a1b |
|---|---|---|
| Steady p50, ms | 6.24, 4.98, 5.29 | 5.54, 5.86, 4.64 |
| Steady p99, ms | 13.3, 8.8, 9.3 | 10.5, 10.4, 8.0 |
| Capacity, million a second | 1.48, 1.48, 1.54 | 1.42, 1.42, 1.21 |
| The sheet, s | 2.36, 1.64, 1.54 | 1.82, 1.70, 1.74 |

The ledger's own benchmarks, in nanoseconds of a payment or an entry:

| Benchmark | 6cd1a65 | 262aaa5 |
|---|---|---|
| `Payments/1000` | 954, 722, 695 | 788, 753, 710 |
| `AtomicBatches/payers=1000` | 972, 914, 845 | 1,040, 877, 797 |
| `CatchUp/arriving`, CPU | 278, 294, 261 | 305, 291, 283 |

`CatchUp/held` gave 0.01 ns an entry. That was no gain: a new rule had made its set-up finalize everything. The benchmark now fails if that happens, and has not been timed again.

## The vault by itself

Both sides are a587f5f, and one was built to run without vaults. The host was busy in half of these runs: the machine waited 80 to 350 s for its CPUs in those marked *.

| Figure | Without vaults | With |
|---|---|---|
| Steady p50, ms | 13.9*, 9.4*, 9.4*, 4.42, 4.60 | 5.77, 10.6*, 4.28, 4.27, 29.5* |
| Steady p99, ms | 111*, 21.9*, 18.0*, 7.7, 8.0 | 11.2, 21.7*, 8.1, 7.4, 141* |
| Capacity, million a second | 1.26*, 1.26*, 1.32*, 1.63, 1.64 | 1.35, 1.28*, 1.71, 1.67, 1.53* |

In the two quietest runs of each, the vault cost nothing, although it shared the replicas' disk. The target was under 5%.

## A restore of 100 million entries

    go test -tags long ./internal/cli -run TestRestoreTime -v -timeout 1h -restore-entries 100000000

On 262aaa5 the command took 4.1, 3.8 and 8.4 s. All three replicas voted after 40, 38 and 52 s, where the target is 60. The vault had just been written, so it was probably in the page cache.

## A conjunction

`bench conjunction --payments 3000000`. One this small mostly waits for light.

| Figure | 6cd1a65 | 15c5a0d |
|---|---|---|
| `catchup_s` | 2,961, 2,954, 2,956 | 2,957, 2,971, 2,954 |
| `credits_s` | 1,360, 1,384, 1,369 | 1,375, 1,361, 1,379 |
| `credits_excess_p99_s` | 34, 36, 32 | 34, 34, 35 |
| `live_excess_p99_s` | 50, 44, 32 | 34, 40, 33 |
| `ack_p99_ms` | 69, 24, 10 | 21, 42, 11 |
| `statement_p99_ms` | 11, 33, 9 | 11, 16, 9 |
| `restart_s` | 1.3, 1.9, 1.1 | 1.4, 1.4, 1.2 |
| Largest replica, MiB | 443, 442, 442 | 444, 446, 445 |

## With the single flush, the new server loop and the new accounts

A model ran these, in turns in this order: 6cd1a65, then 736669f1. The last column is how long the machine's cores waited for its host, so only the last three runs were quiet. All verified.

| Commit | `steady` median; p99, ms | Single payments a second | Batches, million a second | `history`; `verify`, s | Peak memory, MiB | Waited, s |
|---|---|---|---|---|---|---|
| Old | 5.9; 12.7 | 63,800 | 1.36 | 5.6; 3.7 | 430 | 43 |
| New | 5.3; 97.3 | 58,200 | 1.40 | 3.4; 2.6 | 445 | 163 |
| Old | 8.7; 25.4 | 81,600 | 1.55 | 4.4; 2.8 | 428 | 62 |
| New | 2.9; 6.9 | 89,400 | 1.45 | 2.7; 2.1 | 445 | 1 |
| Old | 4.7; 8.0 | 83,500 | 1.51 | 4.9; 2.8 | 430 | 2 |
| New | 2.9; 6.1 | 89,700 | 1.49 | 2.7; 2.1 | 445 | 2 |

`history`, `verify` and the memory are of the network that `bench capacity --replicas 1 --payments 15000000` makes, kept running afterwards.
