# What the round of bug fixes costs

Paying a 100,000-row sheet takes twice as long as before: 1.47 s against 0.74. No other cost stands clear of the noise.
The fixes were timed together, so no cost can be laid on one of them. A model ran this and wrote it up.

The old commit is 3c9c54b and the new one is 9e81e60. Later commits were not timed. They ran alternately, old first,
three times each, with fresh seeds and no warm-up. The machine was a virtual one with 32 AMD EPYC cores and 125 GiB,
which ran nothing else, on a shared host.

## Commands

    go build -o meridian ./cmd/meridian
    ./meridian bench steady --duration 25s --json
    ./meridian bench capacity --outposts 1 --payments 15000000 --json
    ./meridian bench conjunction --payments 10000000 --json

    D=$(mktemp -d); export MERIDIAN_DIR=$D/n MERIDIAN_RUNS_DIR=$D/runs
    python3 sheet.py SEED > $D/s.csv
    ./meridian up --detach --base-port 0
    time ./meridian pay --file $D/s.csv --run a --results $D/r.csv --json
    ./meridian verify --receipts $D/r.csv --json
    ./meridian down

`sheet.py` is:

```python
import random as r,sys
r.seed(int(sys.argv[1]))
O=['earth-1','earth-2','luna','mars','ceres'];W=[35,30,15,15,5]
def a(): return f"{r.choices(O,W)[0]}:{int(2999**r.random())}"
print('reference,from,to,amount')
s=set()
while len(s)<100000:
 k=(a(),a(),f"{r.randint(1,999)/100:.2f}")
 if k[0]!=k[1] and k not in s: s.add(k);print(f"r{len(s)}",*k,sep=',')
```

## Every run

| Figure | Old runs | New runs | Old median | New median |
|---|---|---|---|---|
| Steady, `ack_p50_ms` | 7.60, 3.01, 3.23 | 3.42, 3.65, 3.12 | 3.23 | 3.42 |
| Steady, `ack_p99_ms` | 21.17, 5.77, 6.56 | 6.58, 8.49, 5.86 | 6.56 | 6.58 |
| Steady, `finality_excess_p99_s` | 8.64, 7.90, 7.90 | 7.85, 7.88, 7.86 | 7.90 | 7.86 |
| Capacity, millions a second | 1.416, 1.694, 1.758 | 1.604, 1.657, 1.654 | 1.694 | 1.654 |
| Conjunction, `catchup_s` | 2,997, 2,985, 2,995 | 2,979, 2,980, 3,009 | 2,995 | 2,980 |
| Conjunction, `live_excess_p99_s` | 40.0, 36.0, 36.2 | 36.6, 36.3, 38.9 | 36.2 | 36.6 |
| Conjunction, `ack_p99_ms` | 16.9, 13.6, 13.3 | 15.0, 15.9, 22.9 | 13.6 | 15.9 |
| Conjunction, `wire_bytes_per_payment` | 75.20, 74.26, 74.61 | 74.38, 74.27, 73.43 | 74.61 | 74.27 |
| Conjunction, peak memory in MiB | 439.8, 440.8, 441.0 | 440.0, 441.9, 441.8 | 440.8 | 441.8 |
| Sheet, wall ms | 818, 717, 738 | 1,503, 1,457, 1,474 | 738 | **1,474** |

| Seeds | Old runs | New runs |
|---|---|---|
| Steady | 2139732512, 438004608, 4221789831 | 3192427209, 652961847, 378692243 |
| Capacity | 953354376, 1491586140, 3670904756 | 3877649532, 2063773689, 121730072 |
| Conjunction | 3152203428, 501551941, 2903007414 | 1933271678, 150152132, 2085329781 |
| Sheet | 897514594, 2982614121, 997922964 | 918520295, 2103120944, 153247789 |

## What was checked

All 18 runs of `bench` said `verified`. **The sheet's runs are not verified.** Each `pay` exited with 0 and reported
100,000 new rows, none refused or unsettled. But each round had a limit of 240 seconds, which was too short: all six were
stopped after `pay` had finished, before `verify` gave an answer. They were not run again.

## What is beyond the runs' range

- The sheet is. Its fastest new run is 0.64 s slower than its slowest old one. One size was timed, on a fresh network,
  so this doesn't show whether the cost is fixed or grows with the rows.
- The new median of peak memory is just above the old range, and 0.2% above the old median. The ranges overlap.
- The new medians of finality's excess and of the catch-up are just below the old ranges, each 0.5% under the old median.
  That is too little to call a gain.
- Every other new median is within the old range. That includes capacity, down 2.4%, and the conjunction's
  acknowledgement p99, up 17%, whose worst new run is worse than any old one. Three runs can't rule out costs of that size.

The CPUs waited for the host for 176 s in all in the first old round and 153 s in the third new one, against 22 to 51 s in
the others. Those rounds hold the worst acknowledgement times, and the first widens the old ranges. Without it, the new medians
of capacity, steady's acknowledgements, and the conjunction's acknowledgements and live excess would be on the worse side of both old runs.

A conjunction this small mostly waits for light, and repeats inflate its wire bytes. Compare its figures only with each other.
