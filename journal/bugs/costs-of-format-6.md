# What the fixes of format 6 cost

A model made these measurements, on an otherwise idle virtual machine with 32 AMD EPYC cores. The fifth release, e175e0c4, and the fixed code ran in turns, three times each, with fresh seeds. Every run verified.
The fixes were timed together, and not one by one. Figures are in the order of the runs.

| Run | Figure | e175e0c4 | Fixed (4b8399ba) |
|---|---|---|---|
| `bench steady --duration 8s` | Median acknowledgement, ms | 5.0, 3.3, 2.7 | 4.2, 2.9, 2.4 |
| | Its p99, ms | 13.6, 7.3, 6.1 | 9.7, 6.7, 5.1 |
| `bench capacity --outposts 1 --payments 12000000` | Million a second | 1.41, 1.58, 1.61 | 1.41, 1.51, 1.58 |
| With `--payments 500000 --random-memos 1` | Thousand a second | 233, 235, 247 | 246, 266, 282 |

The host grew quieter as these ran, which favours the second of each pair. So acknowledgements show no gain, and batches may have lost 2 to 4%.

| `bench conjunction --payments 100000000` | e175e0c4 | Fixed (346bb174) |
|---|---|---|
| `catchup_over_floor` | 1.224, 1.235, 1.214 | 1.209, 1.188, 1.193 |
| `credits_s` | 1,348, 1,345, 1,343 | 1,358, 1,362, 1,371 |
| `credits_excess_p99_s` | 102, 91, 96 | 88, 85, 88 |
| `ack_p99_ms` | 67, 33, 54 | 53, 41, 51 |
| `restart_s` | 0.70, 0.24, 1.09 | 1.60, 0.75, 0.50 |
| Largest replica, MiB | 450, 449, 449 | 450, 450, 450 |

Credits cleared about 1.3% later, in every run. That was not traced.

Captures and refunds of old entries, cold starts that wait for a vault, and sheets were not timed, although fixes changed them. Each bug's own file has its costs in availability, formats and disk.

## After the fixes to links, reads and replicas

These are new runs of both, by the same method. Every run verified.

| `bench conjunction --payments 100000000` | e175e0c4 | Fixed (9f30f102) |
|---|---|---|
| `catchup_over_floor` | 1.219, 1.210, 1.251 | 1.237, 1.227, 1.216 |
| `credits_s` | 1,353, 1,358, 1,345 | 1,343, 1,350, 1,366 |
| `credits_excess_p99_s` | 92, 91, 102 | 97, 94, 89 |
| `ack_p99_ms` | 55, 48, 75 | 52, 58, 50 |
| `restart_s` | 0.33, 0.32, 0.59 | 0.45, 0.65, 1.35 |
| Largest replica, MiB | 449, 450, 450 | 450, 450, 450 |

The catch-up is within the noise. A restart was slower in each of these pairs, which was not traced. The fix of [K56](K56.md), and one small change to the lanes, came after these runs.

| Run | Figure | e175e0c4 | Fixed (964cf16f) |
|---|---|---|---|
| `bench steady --duration 8s` | Median acknowledgement, ms | 2.8, 2.6, 2.7 | 2.6, 4.3, 2.9 |
| | Its p99, ms | 7.5, 5.1, 5.6 | 5.4, 10.7, 5.9 |
| `bench capacity --outposts 1 --payments 12000000` | Million a second | 1.58, 1.53, 1.56 | 1.50, 1.32, 1.49 |
| `bench conjunction --wages 1000000 --payments 24000000 --replicas 1` | `catchup_over_floor` | 1.141, 1.130, 1.130 | 1.116, 1.143, 1.108 |
| | Largest replica, MiB | 543, 527, 527 | 495, 504, 518 |

**Batches are about 5% slower than in the release,** and were 14% slower in the worst run. That run also had the slowest acknowledgements. Which fixes cost this was not traced.

## After advices were kept on disk

These runs took turns on an idle machine with 32 cores, and all verified.

| `bench conjunction --wages 3000000 --payments 20000000 --replicas 1 --outposts 4` | e175e0c4 | Fixed (5f91dc7c) |
|---|---|---|
| `catchup_over_floor` | 1.87, 1.99, 1.81 | 2.72, 2.36, 2.45 |
| `ack_p99_ms` | 302, 461, 287 | 6,185, 6,283, 7,078 |
| `credits_s` | 1,579, 1,566, 1,625 | 1,571, 1,582, 1,589 |
| `credits_excess_p99_s` | 839, 833, 979 | 1,861, 1,432, 1,696 |
| Largest replica, MiB, against a bound of 690 | 990, 883, 855 | 594, 623, 572 |

**The bound on memory now holds, but this catch-up takes 31% longer, and its slowest acknowledgements take 20 times as long.** These runs time all the fixes together.
We infer that [K27's](K27.md) is the cause, since above about 700,000 paid accounts a step can read and write all their totals. A fix is kept whatever it costs.

| Run | Figure | e175e0c4 | Fixed (5f91dc7c) |
|---|---|---|---|
| `bench steady --duration 8s` | Median acknowledgement, ms | 3.0, 2.6, 2.7 | 3.3, 2.5, 2.8 |
| | Its p99, ms | 7.5, 5.1, 5.6 | 7.4, 5.2, 5.7 |
| `bench capacity --outposts 1 --payments 12000000` | Million a second | 1.54, 1.58, 1.59 | 1.48, 1.54, 1.47 |
| `bench conjunction --payments 20000000` | `catchup_over_floor` | 1.50, 1.43, 1.11 | 1.08, 1.32, 1.45 |
| | `ack_p99_ms` | 17, 19, 18 | 14, 25, 20 |

## A conjunction of 100 million payments, at 37188574

Three runs of each commit, in turns. Every run verified, and both took about 450 MiB.

| | e175e0c4 | 37188574 |
|---|---|---|
| Catch-up, over its floor | 1.423, 1.247, 1.203 | 1.232, 1.202, 1.213 |
| Acknowledgements' p99, ms | 143, 68, 53 | 64, 43, 51 |
| Restart, s | 1.29, 1.69, 0.73 | 1.65, 1.35, 1.19 |

## After the last fixes to the clients and the server, at 69ae7348

Three runs of each commit, in turns, on 32 cores that ran nothing else. Every run verified. The host's other tenants slowed some, most of all the release's third.
The fixes that came later touch sheets, restores and the replay of format 5.

| Run | Figure | e175e0c4 | 69ae7348 |
|---|---|---|---|
| `bench steady --duration 8s` | Median acknowledgement, ms | 3.2, 2.6, 4.0 | 2.8, 3.1, 3.6 |
| | Its p99, ms | 8.6, 5.2, 9.5 | 6.2, 7.0, 8.0 |
| `bench capacity --outposts 1 --payments 12000000` | Million a second | 1.24, 1.65, 1.18 | 1.53, 1.42, 1.35 |
| With `--batch 1 --payments 400000 --join` | Thousand a second | 111, 112, 76 | 95, 104, 92 |
| `bench conjunction --payments 20000000` | `catchup_over_floor` | 1.38, 1.49, 1.12 | 1.30, 1.43, 1.43 |
| | `ack_p99_ms` | 17, 23, 25 | 20, 30, 38 |
| | `restart_s` | 1.0, 0.8, 1.0 | 0.9, 0.9, 1.1 |

The ranges overlap in every row. **Two figures may still be costs:** joined single payments were 14% slower by their medians, and acknowledgements in a catch-up had a higher p99 in each pair. Neither was traced.
