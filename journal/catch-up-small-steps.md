# Small steps in a catch-up with millions of accounts

A model wrote this entry.

## The problem

With three million wages, 09e19816 took 2.43, 2.46 and 2.38 times the floor to catch up, and the p99 of acknowledgements was 6,377, 4,334 and 5,353 ms.
The release before took 1.78 to 1.89, with 145 to 256 ms, but in 873 to 893 MiB. [Keeping advised totals on disk](bugs/K27.md) had bought the memory with time.

    meridian bench conjunction --wages 3000000 --payments 20000000 --replicas 1 --outposts 4

A trace showed Mars's apply loop blocked for 41 of the 49 s after intake began. The collector ran 1,587 times in 56 s.

| A payment waited for | Total, s | Worst, ms |
|---|---|---|
| A read of the advised total for each credit that became final, under the ledger's lock | 17.6 | 710 |
| Up to 1,024 chunks of advices in one step | 9.0 | 345 |
| Payments that loaded pages of totals, and installed whole shards | 6.2 | 181 |
| The lock, and the digest | 6.3 | 62 |
| The end of all advices at once | 0.9 | 833 |

The cure is one row for each account, with all its sums. This entry is about what could be had before that redesign.

## Earlier trials

Models made these outside the repo, mostly on a busy host, with one replica an outpost. None was fit to ship.

| Trial | Result, as the time over the floor |
|---|---|
| P1: advised totals in dense columns, never on disk | Wages: 2.46 to 2.86 became 1.71. With 20 million accounts the trials took 2.2 GB against 1.83, and the dark phase was 26 to 72% slower, which nobody traced |
| P2: the collector may use the ceiling | Wages: 1.87 by itself, in 661 MiB |
| P3: nothing long on the apply loop | On top of those, 1.48 became 1.35, and a p99 of 65 ms became 30 |
| P4: a trainer for each stream | No gain |
| All four, on a quiet host, without the log's fsync | Wages: 1.88 became 1.26, and 306 ms became 6.7. With 20 million accounts there was no sure gain: 1.86 to 1.62, and 1.64 to 1.79 |
| P5: sums in place, as a program of its own | Intake fell from 209 to 66 ns an entry, and finalizing from 291 to 66, but only with rows addressed by number. Through `table.Table` both took 220 |
| A twentieth of the link for advices | No gain, and credits came 9 minutes later |

## What was built

- **The collector's room** is P2, made gradual. The goal rises by twice what the accounts beyond 600,000 add, until it meets the ceiling. The ceiling has not moved.
- **Look-ups off the loop.** An account's advised total changes only once its row is up to date. So whoever installs a shard can look the totals up then, and finds what the step would have found. No digest changes.
- **Strips.** A payment wants one row, and loaded a page of 24 KB for it. Now it reads an eighth of the page into a buffer that is used again. A page is loaded only when several of its rows are wanted close together.
- **Advices apart**, in format 7. When over 16 chunks wait, the leader proposes them as deliveries of about 16, which take effect at once. A step takes only 16.

The first three change no stored data. The redesign will delete the look-ups and the strips with `storage/spill`, and can keep the other two.

## What P3 got wrong, and what was left out

- P3 heard advices between steps in every case. With credit on arrival, a step's background work reads the advices, so replicas would have differed. Such an outpost still takes up to 1,024 chunks in a step.
- A chunk's base is held against the stamp that the last step made final, and no snapshot had that stamp. A replica that restarted would have had another digest. Snapshots now keep it, and a test fails without it.
- P3 ended 16 pages of advices a step. Which pages those are rests on a hint that differs after a restart. And a false advice that is checked late can hide behind later credits. So **all advices still end at once**.
- P3 also cut snapshots in an empty step, and installed in 2,048 parts. Neither was built, for lack of time: **a snapshot still installs the last step's flows on the apply loop.**
