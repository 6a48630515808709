# What format 8's first fixes cost

A model wrote this. 46dfa334 and 9653daaa ran in turns, three times each, on a quiet machine with 32 AMD EPYC cores. Every run passed the checker.

| `meridian bench` | Figure | 46dfa334 | 9653daaa |
|---|---|---|---|
| `capacity --outposts 1 --payments 12000000` | Million a second | 1.37, 1.47, 1.48 | 1.49, 1.44, 1.43 |
| With `--payments 400000 --batch 1` | Thousand a second | 99, 97, 89 | 102, 97, 97 |
| With `--payments 2000000 --references` | Thousand a second | 963, 879, 869 | 958, 928, 879 |
| `steady --duration 10s` | Median acknowledgement, ms | 3.2, 2.9, 3.0 | 2.7, 2.8, 2.9 |
| | p99, ms | 8.8, 6.7, 7.2 | 6.3, 6.7, 6.8 |
| | `finality_excess_p99_s` | 8.0, 7.8, 8.0 | 7.8, 8.0, 7.8 |
| `conjunction --payments 10000000` | `catchup_over_floor` | 1.10, 1.11, 1.11 | 1.08, 1.10, 1.18 |
| | `restart_s` | 1.6, 1.7, 1.4 | 1.2, 1.7, 1.4 |
| | `statement_p99_ms` | 16, 19, 16 | 14, 16, 15 |
| | Largest replica, MiB | 455, 457, 459 | 455, 455, 458 |

No cost shows here. The catch-up of 1.18 was not traced, and each run had a fresh seed.

These also do more work now, and were not timed: a pacs.008 row with a UETR, `RequestPayment`, captures, accounts' feeds in a catch-up, archiving, restores, and calls that a follower passes on over loopback. Nor were failovers, or batches with thousands of banks.
