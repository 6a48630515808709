# What the round of bug fixes costs

Paying a 100,000-row sheet takes twice as long as before: 1.43 s against 0.73. Steady load and capacity show no cost that
stands clear of the noise. **The conjunction's runs were cut short, and neither they nor the sheet's are verified.**
The fixes were timed together, so no cost can be laid on one of them. A model ran this and wrote it up.

The old commit is 3c9c54b and the new one is 080fca3. They ran alternately, old first, three times each, with fresh seeds
and no warm-up. The machine was a virtual one with 32 AMD EPYC cores and 125 GiB, which ran nothing else, on a shared host.

## Commands

    go build -o meridian ./cmd/meridian

    D=$(mktemp -d); export MERIDIAN_DIR=$D/n MERIDIAN_RUNS_DIR=$D/runs
    python3 sheet.py SEED > $D/s.csv
    ./meridian up --detach --base-port 0
    time ./meridian pay --file $D/s.csv --run a --results $D/r.csv --json
    timeout 40 ./meridian verify --receipts $D/r.csv --json
    ./meridian down
    unset MERIDIAN_DIR MERIDIAN_RUNS_DIR

    ./meridian bench steady --duration 15s --json
    ./meridian bench capacity --outposts 1 --payments 15000000 --json
    ./meridian bench conjunction --payments 10000000 --json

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
| Sheet, wall ms | 1,173, 724, 727 | 1,452, 1,388, 1,427 | 727 | **1,427** |
| Steady, `ack_p50_ms` | 3.92, 2.87, 2.90 | 3.39, 3.49, 2.80 | 2.90 | 3.39 |
| Steady, `ack_p99_ms` | 9.07, 5.68, 5.32 | 6.16, 6.84, 5.54 | 5.68 | 6.16 |
| Steady, `finality_excess_p99_s` | 8.00, 8.00, 7.77 | 7.87, 7.95, 7.83 | 8.00 | 7.87 |
| Steady, peak memory in MiB | 322.7, 325.1, 307.4 | 312.3, 313.5, 316.0 | 322.7 | 313.5 |
| Capacity, millions a second | 1.675, 1.647, 1.584 | 1.589, 1.577, 1.587 | 1.647 | 1.587 |
| Capacity, `ack_p50_ms` | 15.95, 16.22, 16.86 | 16.72, 17.02, 16.91 | 16.22 | 16.91 |
| Capacity, `ack_p99_ms` | 32.5, 36.1, 33.5 | 34.7, 34.4, 32.0 | 33.5 | 34.4 |
| Capacity, peak memory in MiB | 427.6, 425.3, 424.5 | 423.4, 429.0, 425.2 | 425.3 | 425.2 |
| Conjunction (cut short), `live_excess_p50_s` | 22.0, 22.4, 22.1 | 21.9, 22.2, 22.2 | 22.1 | 22.2 |
| Conjunction (cut short), `live_excess_p99_s` | 38.3, 36.1, 35.7 | 35.7, 35.6, 36.3 | 36.1 | 35.7 |
| Conjunction (cut short), `credits_excess_p50_s` | 19.1, 18.8, 19.0 | 18.7, 19.4, 19.3 | 19.0 | 19.3 |
| Conjunction (cut short), `credits_excess_p99_s` | 36.0, 36.2, 36.4 | 37.6, 37.7, 38.2 | 36.2 | 37.7 |

| Seeds | Old runs | New runs |
|---|---|---|
| Sheet | 238664984, 3102914521, 371148687 | 870260252, 610970220, 456222672 |
| Steady | 2398354593, 3546135864, 3406574166 | 502069284, 710211564, 2805469939 |
| Capacity | 2817798248, 2683575876, 2203916644 | 849920091, 458210333, 1505197718 |

## What was checked

- All 12 runs of steady and capacity said `verified`.
- The model limited each round to 250 seconds to meet a deadline, which was too short. All six conjunctions were interrupted
  after about 150 s, before their reports. Their figures above come from the end of what they had logged. Their seeds,
  catch-up times, acknowledgement times, wire bytes and memory were not captured. They were not run again.
- Each `pay` exited with 0 and reported 100,000 new rows, none refused or unsettled. All six runs of `verify --receipts`
  were stopped at 40 s. The old commit then printed `verified` and `complete`, but with no receipt final and all 100,000
  pending, so that doesn't count. The new commit said that it was interrupted before it had finished, and gave no verdict.

## What is beyond the runs' range

- The sheet is. Its fastest new run is 0.22 s slower than its slowest old one, and the medians are 0.70 s apart. One size was
  timed, on a fresh network, so this doesn't show whether the cost is fixed or grows with the rows.
- The conjunction's `credits_excess_p99_s` is up 4%, and every new run is worse than every old one. Its p50 is up 2%, just
  above the old range, and those ranges overlap. Both come from unverified runs, so they need timing again.
- Capacity's `ack_p50_ms` is up 4%, just above the old range. The ranges overlap.
- Every other new median is within the old range. That includes steady's acknowledgements, up 17% at p50 and 9% at p99,
  and capacity, down 3.6% and barely within it. Capacity was down in the earlier timing too, so a small cost may be real.
  Three runs can't settle costs of that size.

The CPUs waited for the host for 31, 54 and 12 s in all in the old rounds, and for 14, 18 and 20 s in the new ones.
The first old round has the slowest old sheet and the worst steady acknowledgements, and so widens the old ranges.

## The earlier timing, of 9e81e60

These are medians of three runs each, with steady at 25 s. All runs of `bench` were verified, and the sheet's were not.
They are the only complete conjunctions. One this small mostly waits for light, so compare its figures only with each other.

| Figure | 3c9c54b | 9e81e60 |
|---|---|---|
| Sheet, wall ms | 738 | 1,474 |
| Steady, `ack_p50_ms` and `ack_p99_ms` | 3.23, 6.56 | 3.42, 6.58 |
| Steady, `finality_excess_p99_s` | 7.90 | 7.86 |
| Capacity, millions a second | 1.694 | 1.654 |
| Conjunction, `catchup_s` and `live_excess_p99_s` | 2,995, 36.2 | 2,980, 36.6 |
| Conjunction, `ack_p99_ms` | 13.6 | 15.9 |
| Conjunction, wire bytes a payment and peak MiB | 74.61, 440.8 | 74.27, 441.8 |
