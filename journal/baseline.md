# The baseline

The baseline (ca75204, tagged `baseline`) is the first commit on which every scenario ran and verified. These are
its figures beside those of 12eb3bd, after the work in [bottlenecks.md](bottlenecks.md).

The machine was a KVM guest with 32 AMD EPYC cores and one ext4 disk (1.7 GB/s, 0.16 ms for a synced
4 KiB overwrite). It ran nothing else, though its host had other tenants. The two commits took turns.
Every run is listed in order, and each was verified. "16 cores" is `taskset -c 0-15`.

| `meridian bench` | Field | Target | Baseline | 12eb3bd |
|---|---|---|---|---|
| `steady --duration 30s` | `ack_p99_ms` | 10 | 12.5, 11.8, 16.1, and 29.6* | 5.3, 5.8, 5.2 |
| | `ack_p50_ms` | | 2.8, 2.6, 2.7 | 3.0, 3.2, 2.9 |
| | `finality_excess_p99_s` | 15 | 6.5, 6.6, 6.5 | 8.0, 7.8, 7.8 |
| | Largest RSS, MB | 537 | 303, 288, 293 | 309, 307, 314 |
| | CPU seconds, load included | | 642, 624, 619 | 490, 518, 474 |
| `failover --duration 33s` | `kill_gap_ms` | 150 | 93 | 37, 32, 36 |
| | `pause_gap_ms` | 750 | 438 | 444, 440, 439 |
| | `finality_excess_p99_s` | 120 | 29.5 | 32.2, 29.9, 31.2 |
| `capacity --outposts 1`, 16 cores | `payments_per_s` | 1,000,000 | 1,564,585, 1,482,865, 1,564,964 | 1,872,771, 2,024,908, 1,951,883 |
| with `--overload` | `overload_goodput_ratio` | 0.8 | | 0.99, 0.88, 0.93 |
| | `overload_turned_away_p99_ms` | | | 19, 19, 12 |
| | Largest RSS, MB | 537 | | 453, 452, 452 |
| with `--keys random` | `payments_per_s` | 300,000 | 744,154* | 819,840, 834,410, 828,071 |
| with `--batch 1 --payments 2000000` | `payments_per_s` | 75,000 | 121,047, 122,320, 122,300 | 130,112, 122,784, 133,744 |
| `capacity` | `payments_per_s` | 1,000,000 | 1,190,893 | 1,731,491, 1,983,636, 2,047,159 |
| | Largest RSS, MB | 537 | 668 | 474, 456, 455 |

\* From earlier, on another such machine. There, a baseline run of `capacity` was cut off by
our limit of 100 seconds and gave no figure.

Each commit was measured with its own load generator. The later one pauses less for its own garbage
and starts a second after the network. Part of the gain in `ack_p99_ms` is therefore a better
instrument, and we did not measure how much.

For lack of time, three rows have one baseline run, and the baseline has no figures for the growth
cases.

Its conjunction was run once, at 120 million payments on one host, and verified: catch-up 2.42 hours, 5.16
wire bytes a payment, live p99 27 s, 581 MiB, 4.97 bytes of history and 22.6 of keys, balance p99 30.4 ms,
statement p99 64 ms, restart 2.2 s, and acknowledgements p99 43.7 ms. Its bench times reads straight after
the load, where today's first waits for the lit outposts to level. [catch-up.md](catch-up.md) has the full size.

## Again at 0b01994

After the changes to summing flows, on the same kind of machine, in turns. All were verified.

| `meridian bench` | Field | Baseline | 0b01994 |
|---|---|---|---|
| `steady --duration 30s` | `ack_p99_ms` | 113.2, 13.6, 36.4 | 5.8, 5.1, 5.6 |
| | `finality_excess_p99_s` | 10.8, 6.6, 19.2 | 7.9, 7.9, 7.9 |
| `capacity --payments 50000000` | `payments_per_s` | 1,616,383, 1,901,644, 1,944,134 | 2,252,154, 2,141,603, 2,225,100 |
| | Largest RSS, MB | 580, 514, 534 | 456, 454, 456 |

## On a faster host, at da0d6fe

The host had the same description and was about twice as fast, and
that shrank most gains: the baseline's `steady` p99 was 3.3 ms there, not 12.5, and it met every target of `steady`, `failover`
and `capacity`. Its five outposts already fill the link to Mars. What the later work bought on such a host is the catch-up,
reads at full backlog, 16 outposts, and 20% in batches. It cost 1.5 mission seconds of finality and 125 MiB at peak load.

The two versions took turns, with nothing else running. This is the code of the first release.

| `bench` | Field | Target | First release | `baseline` |
|---|---|---|---|---|
| `steady --duration 30s` | `ack_p50_ms` | | 1.1, 1.1, 1.1 | 1.1, 1.2, 1.2 |
| | `ack_p99_ms` | 10 | 2.0, 2.1, 2.0 | 2.9, 3.3, 3.4 |
| | `finality_excess_p99_s` | 15 | 7.7, 7.7, 7.6 | 6.2, 6.4, 6.1 |
| `failover --duration 33s` | `kill_gap_ms` | 150 | 27, 26, 24 | 20, 26, 29 |
| | `pause_gap_ms` | 750 | 432, 435, 434 | 436, 434, 434 |
| | `finality_excess_p99_s` | 120 | 32, 33, 29 | 28, 31, 30 |
| `capacity --outposts 1`, 16 cores | Million a second | 1 | 4.15, 3.91, 3.87 | 3.51, 3.11, 3.35 |
| with `--keys random` | Million a second | 0.3 | 1.76, 1.62, 1.64 | 1.58, 1.48, 1.55 |
| with `--batch 1` | Thousand a second | 50 | 228, 209, 206 | 206, 202, 209 |
| with `--overload` | Goodput over peak | 0.8 | 0.90, 0.90, 0.97 | |
| `capacity` | Million a second | 1 | 3.37, 3.38, 3.35 | 3.23, 3.30, 3.17 |

| `steady --duration 20s` with | `ack_p99_ms` (target 20), first release | `baseline` |
|---|---|---|
| `--accounts 600000` | 2.5, 3.3, 3.4 | 3.6 |
| `--replicas 5` | 3.2, 3.4, 3.6 | 6.7 |
| `--rate 4000 --batch 100` | 2.4, 2.8, 2.7 | 2.9 |
| `--outposts 16`, which puts 48 replicas on the host | 8.7, 9.5, 7.7 | **62** |

| | Target | A conjunction of 120,000,000, first release | The same, `baseline` |
|---|---|---|---|
| Catch-up, mission hours | 3.25 at full size | 1.03, 1.07, 1.06 | 1.27, 1.24 |
| The same, corrected to stamps spaced as in real traffic | | 1.12, 1.15, 1.15 | 1.44, 1.41 |
| Light time plus 5 bytes a payment, for comparison | | 0.94 | 0.93 |
| Wire bytes a payment | 6.0 | 5.11, 5.11, 5.07 | **11.0, 10.8** |
| A new payment shows at Mars: p99 beyond light time, mission s | 60 | 23, 24, 23 | 23, 25 |
| Largest replica's memory, MiB | 512 | 436, 436, 436 | 489, 442 |
| The same at 10 million pending, then at full backlog | flat | 428 to 429, 428 to 433, 419 to 426 | 388 to 416, 376 to 399 |
| History, bytes a payment with indexes | 8 | 4.97 | 4.97 |
| Keys, bytes a payment | 32 | 22.6 | 22.6 |
| Balance, p99 ms | 5 | 1.7, 2.5, 1.8 | **11.5, 10.9** |
| Statement of 50 rows, p99 ms | 50 | 14, 13, 12 | 29, 23 |
| Restart, wall s | 5 | 0.1, 0.2, 0.2 | 0.5, 0.4 |
| Acknowledgement during catch-up, p99 ms | 25 | 8.0, 8.8, 9.1 | 15.2, 15.6 |

- The baseline's benchmark doesn't wait for the lit outposts to catch up with each other before it times reads and
  brings the link back. Part of the gap comes from that.
- The baseline's load generator pauses more for its own garbage, so part of the gain in `ack_p99_ms` is the instrument's.
- Replicas collect garbage less often than in the baseline, so `steady` takes 350 MiB where that took 225.

## With digests and shares, beside the first release

These were recorded in 18ab3d0, on the slower host with nothing else running. The two versions took turns.

| `bench` | Field | Limit | With digests and shares | First release |
|---|---|---|---|---|
| `steady --duration 20s` | `ack_p99_ms` | 10 | 8.8, 6.5, 6.9 | 6.1, 6.9, 5.2 |
| | `finality_excess_p99_s` | 15 | 8.0, 7.9, 9.2 | 7.8, 7.9, 7.9 |
| `failover --duration 35s` | `kill_gap_ms` | 150 | 54, 63, 53 | 54, 31, 32 |
| | `pause_gap_ms` | 750 | 562, 437, 434 | 438, 437, 440 |
| `capacity --outposts 1` | Million a second | 0.8 times | 1.31, 1.25, 1.31 | 1.42, 1.55, 1.52 |
| with `--batch 1 --payments 600000`, 16 cores | Thousand a second | 50 | 78, 83, 83 | 109, 122, 118 |
| `conjunction --payments 20000000` | `catchup_s` | | 3,246, 3,119, 3,159 | 3,301, 3,093, 3,221 |
| | `ack_p99_ms` | 25 | 20, 24, 21 | 23, 15, 25 |
| | `read_p99_ms` | 5 | **5.5**, 4.1, 4.8 | **6.5**, 3.4, **5.1** |
| | `statement_p99_ms` | 50 | 24, 25, 22 | 28, 21, 25 |
| | `restart_s` | 5 | 0.5, 1.4, 0.5 | 1.4, 0.6, 0.4 |
| | `live_excess_p99_s` | 60 | 26, 30, 29 | 31, 25, 33 |
| | Largest replica's memory, MiB | 512 | 439, 439, 439 | 436, 436, 436 |

Most of the cost in batches is [comparing replicas' digests](digests.md). Single payments now go by ordinary HTTP,
where the first release's benchmark used a path of its own.

## After the packages were regrouped and the ledger was split

Commit 8ad1259 and the first release took turns on the slower host. In the first pair of runs the hypervisor withheld the CPUs
for 206 s and 116 s in all, and in the others for under 40 s.

| `bench` | Field | Limit | 8ad1259 | First release |
|---|---|---|---|---|
| `steady --duration 25s` | `ack_p99_ms` | 10 | **16.5**, 5.7, 6.6 | 10.0, 7.6, 4.7 |
| | `finality_excess_p99_s` | 15 | 8.3, 7.9, 7.8 | 8.0, 7.9, 7.9 |
| `failover --duration 34s` | `kill_gap_ms` | 150 | 58, 78, 41 | 65, 31, 31 |
| | `pause_gap_ms` | 750 | 443, 412, 414 | 442, 438, 436 |
| `capacity --outposts 1 --payments 30000000` | Million a second | 0.8 times | **1.18**, 1.45, 1.48 | 1.49, 1.69, 1.65 |
| with `--batch 1 --payments 600000`, 16 cores | Thousand a second | 50 | 66, 87, 85 | 98, 132, 125 |

In batches that is 0.79, 0.85 and 0.90 times the first release, against 0.92, 0.81 and 0.86 before the split.

## With one copy on the wire, learning, and parity across stripes

`bench conjunction --payments 30000000` on the slower host, with 61aa202 and the first release in turns.

| Field | Limit | 61aa202 | First release |
|---|---|---|---|
| `catchup_s` | | 3,190, 3,224, 3,410 | 3,261, 3,376, 3,317 |
| `wire_bytes_per_payment` | | 18.5, 20.4, 18.4 | 13.4, 13.1, 13.2 |
| `ack_p99_ms` | 25 | **25.5, 25.1**, 23.5 | 24.7, 15.5, 14.5 |
| `read_p99_ms` | 5 | **5.4, 5.2, 5.04** | **6.2, 5.01**, 4.6 |
| `statement_p99_ms` | 50 | 28, 24, 26 | 27, 25, 23 |
| `restart_s` | 5 | 1.9, 0.5, 1.3 | 0.5, 0.5, 0.7 |
| `live_excess_p99_s` | 60 | 28, 28, 30 | 36, 24, 26 |
| Largest replica's memory, MiB | 512 | 439, 440, 440 | 436, 436, 435 |

The run takes 9% more CPU in all, and acknowledgements during the catch-up are slower. We haven't found out how that
divides between the digests, the receivers and the parity passes.

## The fifth release

A model ran these, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The versions took turns, the older first, with fresh seeds and no warm-up.
`capacity --outposts 1 --payments 6000000` ran alone. Then `steady --duration 12s` and `failover --duration 15s` ran at once, on 16 cores each.

### Beside the fourth

Every run verified. `bench codec` ran after the load had ended, and gave 4.205 bytes in all six runs. So the code for joining and leaving has made none of these slower than the fourth release.
Replicas take up to 60 MiB more, and a whole round took 2% more CPU.

| Run | Field | 6cd1a65 | d0b97a74 |
|---|---|---|---|
| `capacity` | `payments_per_s` | 1,163,125, 1,320,554, 1,366,864 | 1,413,527, 1,395,337, 1,376,708 |
| | Largest replica, MiB | 422, 421, 424 | 437, 427, 433 |
| `steady` | `ack_p50_ms` | 11.3, 10.6, 8.9 | 5.4, 5.6, 5.9 |
| | `ack_p99_ms` | 43.4, 28.3, 20.3 | 16.2, 15.9, 16.4 |
| | `finality_excess_p99_s` | 10.1, 8.8, 8.4 | 8.4, 8.2, 8.2 |
| | Largest replica, MiB | 301, 289, 288 | 307, 298, 309 |
| `failover` | `kill_gap_ms` | 85, 68, 56 | 68, 66, 45 |
| | `pause_gap_ms` | 443, 439, 441 | 425, 439, 414 |
| | `finality_excess_p99_s` | 45, 40, 39 | 37, 44, 41 |
| | Largest replica, MiB | 312, 341, 304 | 371, 339, 346 |
| All | Seconds that the machine waited for its CPUs | 18, 7, 6 | 6, 5, 12 |

### Beside the baseline

Every run verified, but other tenants slowed them all, and unevenly. Throughput is level, the p99 is lower, the median is higher in two pairs of three, and memory is larger.

| Field | ca75204 | ddf48f91 |
|---|---|---|
| Seconds that the machine waited for its CPUs | 62, 139, 236 | 224, 246, 250 |
| `capacity`: million a second | 1.27, 1.44, 1.08 | 1.47, 1.24, 1.15 |
| Its largest replica, MiB | 252, 242, 260 | 434, 431, 438 |
| `steady`: `ack_p50_ms` | 5.9, 13.0, 31.0 | 22.9, 22.5, 21.5 |
| Its `ack_p99_ms` | 200, 294, 371 | 160, 88, 75 |
| Its `finality_excess_p99_s` | 16.9, 21.7, 27.5 | 14.8, 11.6, 11.2 |
| `kill_gap_ms` | 117, 80, 158 | 118, 95, 87 |
| `pause_gap_ms` | 451, 424, 582 | 609, 439, 440 |
