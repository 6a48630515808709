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

Only the first of these four was kept. The others are 4f28a69f, 81bd179c and 42cb8f82, and 07a249f3 takes them back.

- **The collector's room** is P2, made gradual. The goal rises by twice what the accounts beyond 600,000 add, until it meets the ceiling. The ceiling has not moved.
- **Look-ups off the loop.** An account's advised total changes only once its row is up to date. So whoever installs a shard can look the totals up then, and finds what the step would have found. No digest changes.
- **Strips.** A payment wants one row, and loaded a page of 24 KB for it. Now it reads an eighth of the page into a buffer that is used again. A page is loaded only when several of its rows are wanted close together.
- **Advices apart**, in format 7. When over 16 chunks wait, the leader proposes them as deliveries of about 16, which take effect at once. A step takes only 16.

The first three change no stored data.

## What P3 got wrong, and what was left out

- P3 heard advices between steps in every case. With credit on arrival, a step's background work reads the advices, so replicas would have differed. Such an outpost still takes up to 1,024 chunks in a step.
- A chunk's base is held against the stamp that the last step made final, and no snapshot had that stamp. A replica that restarted would have had another digest. Snapshots now keep it, and a test fails without it.
- P3 ended 16 pages of advices a step. Which pages those are rests on a hint that differs after a restart. And a false advice that is checked late can hide behind later credits. So **all advices still end at once**.
- P3 also cut snapshots in an empty step, and installed in 2,048 parts. Neither was built, for lack of time: **a snapshot still installs the last step's flows on the apply loop.**

## What was measured

**The apply loop is not bounded yet, and no step has a sure gain by itself.** There was time for one session of measurements, on 32 EPYC cores of a busy host. The runs that ended all verified.

Four builds ran side by side on 8 cores each, and were stopped after 330 s. That was a wrong guess: 8 cores are too few for this case, and most runs didn't end. One run had the whole machine, with a profiler on.

| Build | Cores | Over the floor | `ack_p99_ms` | `credits_s` | `credits_excess_p99_s` | MiB |
|---|---|---|---|---|---|---|
| No change, twice; look-ups; look-ups and strips; advices apart | 8 | None ended | | | | |
| The collector's room | 8 | 2.80 | 26,280 | 3,109 | 1,848 | 667 |
| All four, twice | 8 | 2.48, 2.81 | 21,234, 26,837 | 3,799, 4,625 | 2,001, 3,179 | 668, 667 |
| All four | 32 | 2.05 | 3,856 | 1,580 | 1,035 | 668 |

The rule for memory allows about 690 MiB. The last row has no partner from the same host, so it can be held only against the 2.4 and 5,350 ms of another day.
Only builds with the collector's room ended, so that is the one change with evidence of its own. **On 8 cores the other three gained nothing that shows, and credits came later with them.**
The runs of `--payments 100000000` and of batch capacity were dropped for lack of time.

| `mars_time`, as a share of the catch-up | All four, 32 cores | The collector's room, 8 cores | All four, 8 cores |
|---|---|---|---|
| Light | 0.39 | 0.29 | 0.33, 0.28 |
| Waiting for links | 0.23 | 0.01 | 0.06, 0.12 |
| Committing steps | 0.09 | 0.06 | 0.07, 0.09 |
| Applying steps | 0.08 | 0.31 | 0.06, 0.08 |
| Working | 0.22 | 0.35 | 0.50, 0.45 |
| Beside those: taking in; making final | 0.09; 0.20 | 0.28; 0.18 | 0.35, 0.33; 0.35, 0.31 |
| Snapshots | 0.23 | 0.40 | 0.41, 0.40 |
| Applying payments | 0.21 | 0.23 | 0.26, 0.26 |
| Applying other commands, such as advices | 0.15 | 0.05 | 0.29, 0.30 |
| Commands' time beyond 2 ms | 0.31 | 0.56 | 0.57, 0.58 |

On 32 cores Mars used 3.7 cores, and collected 200 times, which took 13% of its CPU.

## What was kept

The three changes to the apply loop had no gain to show, no second reader, and one changed a format. So they were taken back, and the collector's room was timed against the release, in turns on 32 cores. All six runs verified.

| | 09e19816 | The collector's room, at 07a249f3 |
|---|---|---|
| Over the floor | 2.45, 2.53, 2.51 | 1.94, 1.97, 1.86 |
| `ack_p99_ms` | 7,942, 9,093, 8,528 | 263, 365, 166 |
| `credits_excess_p99_s` | 1,546, 1,359, 1,591 | 729, 768, 629 |
| Million payments a second in the dark | 1.14, 1.38, 1.31 | 2.63, 2.97, 2.98 |
| Largest replica, MiB | 602, 617, 592 | 668, 670, 660 |

That build also has the new server and the new key tables, so the gain is not the collector's alone by proof. It is better than the one profiled run of all four changes, which suggests that the other three did harm.

## What the profile says is next

This profile is of the build with all four changes.

The work left the steps, but it stayed on the apply loop.

1. **Payments install their own shards.** In 30 s, `currentTable.update` took 8 s of CPU, about as much as all of `Ledger.Apply`, and the spilled table took 8.5 s. A shard's look-ups now fall to the first payment that touches it, under the one lock of the spilled tables. Rows with their advised totals would end that.
2. **Advices cost as much apart as in a step.** A command grows with the chunks that wait, so a loop that is behind gets long commands again, and nothing makes them yield to payments. A leader could leave out chunks that it has already committed.
3. Snapshots run for over a third of the time after light has arrived.
4. `waiting_for_links` also counts a step's wait behind other commands when it brings few pieces, so it reads too high while the loop is blocked.
