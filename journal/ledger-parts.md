# Splitting the ledger

`Ledger` had one set of methods for stamps, money, keys, recovery, tokens and reads, and each could touch all of the
state. The rules behind the promises were mixed with locks and files, so they could be tested only through a whole ledger.

The rules now live in `order`, `money` and `tokens`, which do no I/O. The rest is a type for each job, and `newLedger`
shows what each one may touch. Recovery still holds most of the other parts, because a rewind undoes something in each.

## Keeping the bytes

Snapshots and digests have the JSON of the small state, so the order of its fields is part of the format. Copying field
by field into a flat record would let a new field be forgotten. `smallState` embeds each part's own struct instead, so
a field added to one of those is saved and hashed.

We ran the simulator's tests of restores and promises before and after, and recorded every command, digest and snapshot.
All 136,967 applied commands and 1,300 snapshots were the same.

## Cost

`BenchmarkPayments`, in batches of 1,000, with both builds running side by side on a busy machine:

| | Before | After |
|---|---|---|
| Median of 40 runs, ns a payment | 821 | 827 |
| CPU time in `Apply` over those runs | 15.00 s | 15.03 s |

Single runs ranged from 570 to 1,320 ns, and two earlier series had the new build 5% behind at the median. In one,
`Warm` was a call for each account, which was not inlined, so it now takes a slice. The other still showed the gap, but
its builds differed in more than the ledger. The table compares builds that differ in the ledger alone.

A first version of the benchmark ran on the tests' in-memory ledger. It took 6,500 ns a payment, too much to show a
change of this size.
