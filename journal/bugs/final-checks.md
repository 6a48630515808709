# The checks after the last fixes

Models ran these, on one shared host of 32 cores. The code is 4f7a703 unless a row says otherwise. After it, only a message of `backup restore` changed.

| Check | Result |
|---|---|
| Clients recorded under faults, by a tester that wrote none of the code | Six runs passed, each at its only try, with 685,724 acknowledged payments. Two were emulated, two in production mode, and two crossed an upgrade from 3c9c54b with Mars dark. Each pair had kills, pauses, cuts, damaged and full disks, a restore, and credits that cleared ahead |
| The 172 scripts of the third release's bugs | 163 hold as written, and 6 as the `.patch` files here adapt them. `known-n17-final-entries-lost`, `known-n18-old-disks` and `known-j3-contradictory-backups` still show |
| Fresh simulator seeds | All 2,082 runs passed: 228 seeds for each of nine random tests, from 600,000 on, and 30 of those at speed 1 too |
| A conjunction of 100 million, at 667ca5f and 6e19ea0 | Both verified, within 443 and 452 MiB. Both were slow: see below |
| The demo from a fresh clone, at 6e19ea0 | Verified. On two cores of a very busy host it had failed twice on earlier code, and once on 3c9c54b |
| `go test ./...` on two cores | Passed in 16 minutes, with a raised priority, since the host was busy. The simulator's package took 8 of the 10 minutes that `go test` allows |

## The conjunctions were slow

| | 667ca5f, seed 3294682553 | 6e19ea0, seed 3091020593 |
|---|---|---|
| Catch-up, times its floor | 1.43 | **2.96** |
| Acknowledgements, p50 and p99 | 17 ms, 2.7 s | **31 s, 53 s** |
| Live excess, p99 in mission seconds | 84 | **2,164** |

All 15 replicas shared one disk. Other tests ran beside the first, and beside the start of the second, in which the whole machine also seems to have stood still: its command took 539 s, and counted 338.
We did not find the cause, so a fault of the product is not ruled out. Neither run is a measure of speed.

## What the recorded runs left out

They checked no bound on time, and nothing of plans, shares, gRPC, sheets or the console. None installed a snapshot, lost several outposts at once, or had a wrong clock.
Of their answers, 2,434 showed ids that a restore then lost, each within the loss that the manual admits.

## Leads that nobody confirmed

- With a fault every 2 s at each outpost, or on a very busy host, no credit cleared ahead in production mode. Restarts may keep resetting the advices' timers.
- During an upgrade, a period with bounds of different kinds was twice called `malformed`, although it held entries.
- If a waiting restore's log or snapshot is damaged, `backup restore` gives no count for it, and no warning.
- `backup compare` refused data that had been moved aside inside a mounted `data/`.
- At 512 kbit/s, a sheet of 10,000 rows ended unsettled in one run of three, and a statement of 10,000 entries ran out of time in both of two.
- `statement --follow --timeout` ends with "no answer from" a healthy outpost.
