# What the fourth release's bug fixes cost

**Under steady load an acknowledgement takes about 55% longer:** 5.6 ms against 3.6 at p50, and 10.3 against 7.2 at p99.
**A 100,000-row sheet takes nearly twice as long:** 1.46 s against 0.79. Capacity is 5% lower, which may be noise.
Finality, the catch-up and memory show no cost that stands clear of it. One old conjunction was cut off on a busy host, and every other run was verified.
A model ran this and wrote it up. Those figures are of 6571159. [The last timings](#the-last-timings) are of later code, on a busier host.

The fixes were timed together, so no cost can be laid on one of them for certain. The likely cause of the slower acknowledgements
is the [second `fdatasync`](power-cut-bad-sector-deadlock.md) with every write of the log. All 15 replicas shared one virtual disk here.

## Method

The old commit is 3c9c54b. The new one is 6571159 for the sheet, steady and capacity, and 5b41ef7, six commits later, for the conjunction.
Old and new ran alternately, old first, three times each, with fresh seeds
and no warm-up. The machine was a virtual one with 32 AMD EPYC cores and 125 GiB, which ran nothing else, on a shared host.
The conjunction had a second such machine.

    go build -o meridian ./cmd/meridian

    D=$(mktemp -d); export MERIDIAN_DIR=$D/n MERIDIAN_RUNS_DIR=$D/runs
    python3 sheet.py SEED > $D/s.csv
    ./meridian up --detach --base-port 0
    time ./meridian pay --file $D/s.csv --run a --results $D/r.csv --json
    ./meridian verify --json    # again, until every outpost has 100,000 final payments
    ./meridian down
    unset MERIDIAN_DIR MERIDIAN_RUNS_DIR

    ./meridian bench steady --duration 15s --json
    ./meridian bench capacity --outposts 1 --payments 15000000 --json
    ./meridian bench conjunction --payments 10000000 --json

The sheet, steady and capacity take 90 s together, and a conjunction takes 160 s. One this small mostly waits for light, and its
wire bytes are mostly repeats, so compare its figures only with each other.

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
| Sheet, wall ms | 1,219, 709, 788 | 1,461, 1,430, 1,654 | 788 | **1,461** |
| Steady, `ack_p50_ms` | 3.34, 3.61, 4.01 | 5.62, 5.66, 4.94 | 3.61 | **5.62** |
| Steady, `ack_p99_ms` | 7.15, 6.78, 9.71 | 10.98, 10.29, 8.50 | 7.15 | **10.29** |
| Steady, `finality_excess_p99_s` | 7.92, 7.91, 13.67 | 8.08, 8.05, 7.97 | 7.92 | 8.05 |
| Steady, peak MiB | 314.6, 316.4, 306.2 | 311.1, 312.2, 313.8 | 314.6 | 312.2 |
| Capacity, millions a second | 1.596, 1.651, 1.558 | 1.584, 1.456, 1.511 | 1.596 | 1.511 |
| Capacity, `ack_p50_ms` | 16.72, 16.25, 17.12 | 16.85, 18.53, 17.87 | 16.72 | 17.87 |
| Capacity, `ack_p99_ms` | 34.7, 36.3, 35.3 | 35.1, 38.3, 35.2 | 35.3 | 35.2 |
| Capacity, peak MiB | 427.6, 427.5, 428.9 | 424.9, 428.6, 427.8 | 427.6 | 427.8 |
| Conjunction, `catchup_s` | cut off, 2,995, 2,968 | 3,071, 2,982, 3,001 | 2,982 | 3,001 |
| Conjunction, `live_excess_p99_s` | cut off, 37.4, 35.8 | 60.5, 36.0, 37.5 | 36.6 | 37.5 |
| Conjunction, `credits_excess_p99_s` | cut off, 36.6, 35.8 | 38.9, 35.5, 36.3 | 36.2 | 36.3 |
| Conjunction, `ack_p50_ms` | cut off, 3.99, 3.12 | 21.98, 5.20, 5.62 | 3.55 | **5.62** |
| Conjunction, `ack_p99_ms` | cut off, 21.4, 13.1 | 100.4, 17.4, 17.6 | 17.2 | 17.6 |
| Conjunction, `wire_bytes_per_payment` | cut off, 72.98, 73.84 | 56.01, 67.56, 71.07 | 73.41 | 67.56 |
| Conjunction, peak MiB | cut off, 441.4, 439.9 | 442.1, 442.7, 441.7 | 440.7 | 442.1 |

The conjunction's old medians are the means of two runs, one short of the method's three.

| | Old runs | New runs |
|---|---|---|
| Sheet's seed | 1866612363, 1298620754, 2492847970 | 3645552088, 1635276004, 2786088095 |
| Steady's seed | 721640795, 2550126123, 3924029717 | 2905110213, 2080806006, 514090859 |
| Capacity's seed | 2010479394, 1676801415, 3746254686 | 1229549719, 516953765, 2782557758 |
| Conjunction's seed | not recorded, 2488777298, 1658663185 | 2782827102, 440751234, 3078073630 |
| Seconds that the CPUs waited for the host: sheet, steady and capacity | 9, 12, 23 | 18, 15, 4 |
| The same in the conjunction | 3,284, 277, 6 | 687, 11, 43 |

## What was checked

- Of the 18 runs of `bench`, 17 said `verified`, with no findings. The first old conjunction reached the model's limit of 220 s
  while the CPUs waited for the host almost half the time. It gave no figures and no verdict, and was not repeated.
- Each of the six sheets reported 100,000 new rows, none refused or unsettled, and its results file had 100,000 different ids.
  `verify` then said `verified` and `complete`, with exactly 100,000 final payments and the same hash at all five outposts.
  Rows were not compared with the history one by one, because the old commit's `verify --receipts` is too slow.

## What stands clear of the noise

- Steady's `ack_p50_ms` is up 56%, or 2.0 ms, and every new run is worse than every old one.
- Steady's `ack_p99_ms` is up 44%. The ranges overlap only because of the third old run, in which the CPUs waited longest for the host.
  Every new run is worse than the other two old ones, and a3e104c showed 45%, so take the cost as real.
- The sheet is up 85%, or 0.67 s, and every new run is worse than every old one. One size was timed, on a fresh network,
  so this doesn't show whether the cost is fixed or grows with the rows.
- Capacity is down 5%, and its `ack_p50_ms` is up 7%. Both medians are outside the old ranges, and each new run is worse than the old one before it,
  by 1, 12 and 3% in rate. But the ranges overlap, and the old commit's own median was 1.514 when a3e104c was timed. Three runs can't settle it.
- Steady's `finality_excess_p99_s` is up 0.12 mission seconds, which is 2 wall ms. The worst run, 13.67, was the third old one.
- **The host was busy during the conjunction's first three runs,** two old and one new. That is the likely cause of the first new run's
  100 ms at p99 and 60.5 s of live excess, but that seed was not run again on a quiet host.
- The conjunction's `ack_p50_ms` is up 58%, as steady's is, and every new run is worse than both old ones.
  Its `ack_p99_ms` has about the same median, but the quietest old run had 13.1 and the two quiet new ones 17.4 and 17.6.
- The catch-up is up 0.7% and the live excess 2%. Both medians are just above the old ranges, and the ranges overlap. Memory is up 0.3%.
- Wire bytes are down 8%, and every new run is below both old ones. The lowest, 56.01, is from the busy host, so count only the other two: 3 and 8% below the old median.

## The last timings

The method is the same. The sheet, steady and capacity are of 4f7a703, after which only a message of `backup restore` changed. The conjunction is of 8ca3cc3.
Every run was verified. Each sheet exited with 0, and left 100,000 final payments at all five outposts.

| Figure | Old runs | New runs | Old median | New median |
|---|---|---|---|---|
| Sheet, wall ms | 1,260, 782, 709 | 1,562, 1,518, 1,477 | 782 | **1,518** |
| Steady, `ack_p50_ms` | 5.35, 3.29, 5.36 | 8.42, 6.25, 5.88 | 5.35 | **6.25** |
| Steady, `ack_p99_ms` | 11.58, 6.21, 12.60 | 18.34, 11.87, 10.67 | 11.58 | 11.87 |
| Steady, `finality_excess_p99_s` | 8.12, 7.93, 8.03 | 8.41, 8.07, 8.10 | 8.03 | 8.10 |
| Capacity, millions a second | 1.596, 1.603, 1.444 | 1.419, 1.483, 1.579 | 1.596 | 1.483 |
| Seconds that the CPUs waited for the host in those | 51, 6, 57 | 72, 25, 12 | | |
| Conjunction, `catchup_s` | 2,988, 2,985, 2,981 | 3,015, 3,004, 3,009 | 2,985 | **3,009** |
| Conjunction, `live_excess_p99_s` | 36.8, 40.2, 35.8 | 37.8, 42.0, 45.5 | 36.8 | 42.0 |
| Conjunction, `credits_excess_p99_s` | 37.5, 36.3, 36.4 | 36.6, 36.3, 36.0 | 36.4 | 36.3 |
| Conjunction, `ack_p50_ms` | 2.98, 3.60, 3.53 | 6.46, 6.13, 6.74 | 3.53 | **6.46** |
| Conjunction, `ack_p99_ms` | 15.2, 17.5, 15.5 | 22.5, 34.4, 23.0 | 15.5 | **23.0** |
| Conjunction, `wire_bytes_per_payment` | 74.2, 72.5, 74.6 | 69.0, 71.8, 66.4 | 74.2 | 69.0 |
| Seconds that the CPUs waited for the host in it | 4, 45, 24 | 75, 45, 169 | | |

| Seeds | Old runs | New runs |
|---|---|---|
| Sheet | 620129682, 1998219340, 3063248476 | 458554783, 308744043, 478636080 |
| Steady | 3317970528, 185011876, 1007687885 | 2134353968, 616350944, 2990051260 |
| Capacity | 2199461185, 1921772472, 3313250684 | 2799910251, 75098459, 2195997873 |
| Conjunction | 122791712, 3827779786, 782977885 | 1640502775, 3813180261, 2624369982 |

Two old runs of steady met a busy host, so its medians understate the cost. The quietest run of each took 3.29 and 5.88 ms at p50, and 6.21 and 10.67 at p99.
The conjunction's new runs met the busier host, so its medians may overstate it.

## Earlier timings

These are medians of three runs each, old then new. The old commit is always 3c9c54b. The first two columns are from before the second `fdatasync`, and their sheets were not verified.
Steady ran for 25 s at 9e81e60. At 080fca3 the model's time limit cut all six conjunctions short, so their figures are unverified.
The 4% more `credits_excess_p99_s` that they showed did not come back.

| Figure | 9e81e60 | 080fca3 | a3e104c, and 6bfd38a for the conjunction |
|---|---|---|---|
| Sheet, wall ms | 738, 1,474 | 727, 1,427 | 800, 1,481 |
| Steady, `ack_p50_ms` | 3.23, 3.42 | 2.90, 3.39 | 3.70, 5.98 |
| Steady, `ack_p99_ms` | 6.56, 6.58 | 5.68, 6.16 | 8.22, 11.92 |
| Steady, `finality_excess_p99_s` | 7.90, 7.86 | 8.00, 7.87 | 7.89, 8.17 |
| Steady, peak MiB | | | 311.3, 313.9 |
| Capacity, millions a second | 1.694, 1.654 | 1.647, 1.587 | 1.514, 1.515 |
| Capacity, `ack_p50_ms` | | | 17.73, 17.74 |
| Capacity, `ack_p99_ms` | | | 35.8, 34.4 |
| Capacity, peak MiB | | | 425.0, 427.5 |
| Conjunction, `catchup_s` | 2,995, 2,980 | | 3,005, 2,991 |
| Conjunction, `live_excess_p99_s` | 36.2, 36.6 | 36.1, 35.7 | 38.2, 35.7 |
| Conjunction, `credits_excess_p99_s` | | 36.2, 37.7 | 36.6, 35.9 |
| Conjunction, `ack_p50_ms` | | | 4.45, 5.35 |
| Conjunction, `ack_p99_ms` | 13.6, 15.9 | | 19.0, 17.4 |
| Conjunction, `wire_bytes_per_payment` | 74.61, 74.27 | | 72.81, 74.45 |
| Conjunction, peak MiB | 440.8, 441.8 | | 440.6, 441.1 |
