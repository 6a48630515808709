# The seventh release, timed beside the sixth and the first

A model ran these and wrote them up. The sixth release is 09e19816, and the first working version is ca75204.

**One limit is broken:** with five outposts, the median acknowledgement is 1.23 times the sixth release's, and may be 1.1. Single payments are 21% slower, and a replica with 10,000 holders takes three times the memory.
One run beside a careless token also broke its limit, on a busy host. References catch up 7.8 times as fast as the same text in memos.

Each table is from one fresh virtual machine of 32 AMD EPYC cores and one disk. Old and new ran in turns, old first, with fresh seeds and no warm-up. Every run is listed, and every `bench` run verified.
"Withheld" is the time for which a whole run waited for the host's CPUs, of which other tenants took a share. We can't tell in which part of a run it fell.

## The frozen code

Each version has its own load generator.

| `meridian bench` | | ca75204 | 09e19816 | 076e0837 |
|---|---|---|---|---|
| | Withheld, s | With 09e19816 | 48, 39, 57 | 13, 51, 27 |
| `steady --duration 8s --outposts 3` | Median, ms | 2.59, 2.33, 2.85 | 2.78, 2.87, 3.13 | 2.66, 3.61, 2.88 |
| | p99, ms | 140, 138, 139 | 6.9, 5.8, 7.4 | 6.4, 8.7, 6.4 |
| | `finality_excess_p99_s` | 11.1, 14.0, 10.9 | 5.4, 5.4, 5.4 | 5.4, 5.6, 5.4 |
| `steady --duration 10s` | Median, ms | | 3.08, 3.55, 2.97 | 3.31, **3.78, 3.86** |
| | p99, ms | | 7.1, 8.5, 7.2 | 9.1, 10.3, 10.0 |
| | `finality_excess_p99_s` | | 7.9, 7.9, 8.1 | 8.0, 8.1, 7.9 |
| `capacity --outposts 1 --payments 12000000` | Million a second | 1.35, 1.44, 1.30 | 1.37, 1.43, 1.40 | 1.46, 1.38, 1.38 |
| With `--payments 6000000 --keys random` | | | | 1.15, 1.07, 1.16 |
| With `--payments 400000 --batch 1` | Thousand a second | 88, 105, 87 | 102, 104, 104 | 97, 78, 82 |
| That with `--join` | | | | 103, 93, 120 |
| `holders --tls --duration 4s` | Payments' p99 alone, ms | | 4.1, 4.0, 3.7 | 3.8, 4.4, 4.0 |
| | Holders at a follower | | 4.2, 5.6, 4.7 | 4.3, 4.6, 5.5 |
| | At the leader | | 8.4, 9.3, 5.5 | 7.5, 4.4, 6.5 |
| | Reconnecting | | 144, 195, 134 | 13, 12, 11 |
| | News's p99 at a follower, ms | | 13.5, 13.4, 9.5 | 12.3, 8.5, 9.7 |
| | At the leader | | 10.3, 11.8, 10.0 | 9.8, 7.3, 9.2 |
| | Reconnecting | | 1,474, 1,459, 1,455 | 1,597, 1,869, 1,915 |
| | Largest replica, MiB | | 415, 418, 412 | 1,282, 1,181, 1,217 |

Two rows look like gains and should not be read so. The payments' p99 while holders reconnect fell because [the load generator was mended](single-payments.md#payments-while-holders-reconnect).
The first version's p99 is the same in each run, and its load starts with the network, so it probably times a start. [Longer runs](baseline.md) gave it 3 to 113 ms.
So on one outpost this release is as fast as the first working version, and no faster.

With three outposts the medians are equal. Five outposts nearly fill the machine, so we suspect the CPU that a single payment takes, and did not profile it.

## Earlier that day, on a starved host

6cf6dc3d was before [the audit trail's cost was cut](single-payments.md#what-the-audit-trail-cost).

| `meridian bench` | | Limit | 09e19816 | 6cf6dc3d |
|---|---|---|---|---|
| | Withheld, s | | 1,916, 1,022, 104 | 133, 148, 210 |
| `steady --duration 10s` | Median, ms | 1.1 times | 4.8, 3.0, 4.8 | **7.9, 6.1, 31.5** |
| | p99, ms | | 122, 7.5, 13 | 169, 76, 263 |
| | `finality_excess_p99_s` | 15 | **28**, 10, 8 | **22**, 13, **24** |
| `capacity --outposts 1 --payments 12000000` | Million a second | 1.35 | **0.41, 0.86**, 1.43 | **1.01, 1.26, 1.27** |
| `failover --duration 15s` | `kill_gap_ms` | 150 | 130, **180**, 56 | 81, 79, 78 |
| | `pause_gap_ms` | 750 | 488, 434, 421 | 420, 413, 435 |
| | `finality_excess_p99_s` | | 703, 53, 42 | 42, 41, 42 |
| `codec` | Bytes | 4.22 | 4.205, 4.204, 4.205 | 4.205, 4.205, 4.204 |

The new code did worse in `steady` with less withheld from it. The frozen code was not timed on such a host.

## A conjunction, and a careless token

`bench conjunction --payments 10000000` ran first, and then `trial.BenchmarkCarelessToken/(holder|gateway)/single-payments`, which has no checker. A backlog of 10 million says little about a full one.

| | Limit | 09e19816 | 6a7ba798 |
|---|---|---|---|
| Withheld, s | | 196, 440, 618 | 723, 330, 4 |
| Largest replica, MiB | 512 | 450, 451, 451 | 455, 462, 462 |
| `history_bytes_per_payment` | 6 | 5.08, 5.08, 5.07 | 5.06, 5.06, 5.07 |
| `key_bytes_per_payment` | 32 | 22.6, 22.5, 22.7 | 22.6, 22.6, 22.4 |
| `credits_s` | 1,500 | 1,341, 1,352, 1,349 | 1,381, 1,362, 1,351 |
| `credits_excess_p99_s` | 180 | 12, 17, 13 | 20, 14, 12 |
| `live_excess_p99_s` | 60 | 21, 17, 33 | 49, 39, 21 |
| `statement_p99_ms` | 50 | 16, 14, 23 | 35, 28, 17 |
| `read_p99_ms` | | 5.8, 3.8, 9.4 | 19, 9.0, 4.7 |
| `restart_s` | 5 | 1.4, 1.2, 1.3 | 1.5, 1.4, 1.5 |
| `catchup_over_floor` | | 1.10, 1.12, 1.10 | 1.11, 1.12, 1.11 |
| `ack_p50_ms` | | 3.7, 3.5, 6.8 | 10.7, 5.9, 2.9 |
| `ack_p99_ms` | | 27, 37, 31 | 424, 81, 20 |
| Others' p99 in ms, alone / beside a holder's token | 3 times | 2.9 / 5.2, 4.3 / 7.3, 3.1 / 4.7 | 3.9 / 6.5, 3.0 / 5.6, 2.9 / 4.0 |
| Beside a gateway's | 3 times | 3.4 / 5.6, 3.6 / 6.7, 2.7 / 3.5 | 3.4 / 5.3, **3.8 / 29.7**, 2.5 / 3.5 |

Here too a busy host costs the new code more than the old. Whether the 29.7 ms was the host's is not known.

## One sick machine

This was not timed on real machines. `sim.TestOneSickMachineIsNamedAndDoesNotLead` passed for all 15 sicknesses at 09e19816 and at affb7cbc. It allows 1.5 simulated seconds with no answer, and the limit is 2.5.

## References beside memos

The sixth release's `--random-memos` makes memos of 500 random bytes, which no bank sends. So the old side is 6ec0402c: that release, with a load that puts the same UETR, invoice number and text in each memo.
The backlog, the link, the live load and the accounts are a fortieth of the brief's.

    meridian bench conjunction --references --outposts 4 --replicas 1 --payments 12000000 --link-rate 0.05 --rate 10 --accounts 1500 --speed 400

Memos ran at `--speed 1200`, so that a run would take two minutes. That inflates their `credits_s`, and makes the acknowledgements unlike, so those are left out.
It does little to the catch-up, which is the link's: its bytes alone take 17 hours. Each run had 16 cores, and `meridian demo` had the other 16.

| | In memos, 6ec0402c | As references, e7fbcbad |
|---|---|---|
| Withheld, s | 238, 38, 36 | 58, 2, 3 |
| `catchup_s` | 68,351, 67,242, 68,117 | 8,666, 8,726, 8,674 |
| `details_s` | As the catch-up | 12,420, 12,867, 12,526 |
| `credits_s` | 2,179, 1,487, 1,474 | 1,421, 1,389, 1,456 |
| `wire_bytes_per_payment` | 37.7, 37.6, 37.7 | 5.3, 5.3, 5.3 |
| `history_bytes_per_payment` | 32.5, 32.5, 32.5 | 14.9, 14.8, 14.9 |
| Largest replica, MiB | 449, 449, 449 | 453, 454, 453 |
| `find_p99_ms` | | 13, 8, 12 |
| Million payments a second in the dark | 0.43, 0.53, 0.54 | 1.44, 1.59, 1.72 |
| The demo, s, whose limit is 180 | 89, 87, 88 | 87, 88, 87 |

**The money is final 7.8 times as soon, and the text is at Mars 5.4 times as soon.** A link's fixed traffic doesn't shrink with it, and 1,500 accounts code smaller than 60,000, so the full size's ratio will differ.

## Wages, sheets, books and banks

These are of 076e0837 alone, on a quiet host that withheld 2 to 11 s from each run. Only the conjunction has a checker. Earlier figures are from other machines, so small differences say nothing.

| | | Target | Measured | [Earlier](earlier-figures.md) |
|---|---|---|---|---|
| `bench conjunction --wages 3000000 --payments 20000000 --replicas 1 --outposts 4` | Times its floor of 1,628 s | 1.2 | **1.52, 1.48, 1.44** | 1.45 |
| | `credits_s` | 1,500 | **1,562, 1,573, 1,580** | 1,583 |
| | `credits_excess_p99_s` | 180 | 98, 90, 95 | 115 |
| | `live_excess_p99_s` | 60 | 55, 58, 55 | |
| | `ack_p99_ms` | 15 | 8.4, 7.9, 8.0 | 12.6 |
| | `ack_max_ms` | 100 | 46, 46, 36 | 66 |
| | `statement_p99_ms` | 50 | 10, 9, 13 | |
| | `restart_s` | 5 | 1.6, 1.5, 1.6 | 1.6 |
| | Largest replica, MiB | 690 | 670, 666, 667 | 668 |
| `scripts/time-sheets.sh`, s | `pay --file --results` | 5 | **11.2, 9.4, 9.5** | 8.8 |
| | `account open --file` | 3.3 | **3.4**, 3.1, 3.0 | 2.9 |
| | `token issue --file` | | 5.8, 5.2, 6.0 | 6.4 |
| `cli.BenchmarkBooks -payments 1000000` | `account list --as-of`, s | | 0.21, 0.08, 0.08 | 0.09 |
| | `statement --all-accounts --json`, s | 2 | 1.5, 0.9, 0.9 | 0.8 |
| | As CSV with `--by-account`, s | 2 | **2.3**, 1.7, 1.9 | 1.7 to 1.8 |
| | The commands' most memory, MiB | | 117, 116, 138 | 133 |
| | The feed, thousand entries a second | 500 | 537, 550, 575 | 523 to 579 |
| | The busiest account's past balance, median ms | 5 | 3.2, 2.9, 3.1 | 2.3 to 2.7 |
| | The 100th busiest's | 5 | **11.1, 8.7, 7.5** | 6.4 to 10.1 |
| | The 10,000th busiest's | 5 | 3.7, 3.9, 4.3 | |

`cli.BenchmarkPaymentsBesideBanks -payments 5000000` ran its two cases in turns. With banks, every account is a named bank's, and a day is closed and a position read every 2 s.
**No cost shows.** The run without banks always followed the books' benchmark, which may be why it is a little slower.

| | Without banks | With |
|---|---|---|
| Batches, thousand payments a second | 464, 483, 495 | 491, 494, 509 |
| A lone payment's median, ms | 1.87, 1.98, 1.82 | 1.80, 1.79, 1.79 |
| Its p99 | 5.0, 5.6, 5.1 | 4.7, 5.0, 5.1 |

## A backlog of 100 million

`bench conjunction --payments 100000000` ran only at c0cec474, some hours before the code was frozen, and not beside the sixth release.

| | Limit | c0cec474 |
|---|---|---|
| Withheld, s | | 2,579, 335, 11 |
| `catchup_over_floor` | 1.12 | **2.00, 1.30, 1.24** |
| `ack_p99_ms` | 20 | **20,038, 99, 68** |
| `credits_s` | 1,500 | 1,466, 1,356, 1,374 |
| `credits_excess_p99_s` | 180 | **252**, 112, 100 |
| `live_excess_p99_s` | 60 | **143**, 51, 49 |
| `statement_p99_ms` | 50 | **131**, 30, 19 |
| `restart_s` | 5 | 1.3, 1.3, 0.4 |
| Largest replica, MiB | 512 | 484, 488, 484 |

## Not timed again

The waits, `history` and `verify`, the books of a million accounts, an idle replica, a conjunction with the longest memos, and growth to eight outposts. [Earlier figures](earlier-figures.md) has the last runs of those that have any.
