# Payments beside a catch-up

## The problem

The first full run of format 3 had acknowledgements of 943 ms at p99 during the catch-up, against 45 for the second release. We reproduced
it with 120 million payments on the same layout, from a build that logged each process's commits, steps, collections and scheduling every second.

It was one outpost for six seconds: earth-1, as Mars's entries arrived. Its leader then serves 8,400 payments a second, sends a backlog to Mars, takes
one in, relays it to Ceres and finalizes. Commits went from 4 ms to 30. The benchmark's 512 clients carry that load only while an answer takes
under 61 ms, so its open loop queued for a second. No step held the apply loop for more than 60 ms, and the process used 3.3 of its 6 cores.

## Three causes

**Collections.** The leader allocated 650 MB a second with 270 MB live, so it collected nine times a second to stay within its memory. In traces of it in the dark, and of Mars in the catch-up, marking
lasted 20 to 40 ms, and a goroutine that allocated meanwhile was made to help for up to 104 ms. The commit path allocates each step's pieces five times.

| Garbage at a leader | MB a second | Now |
|---|---|---|
| Reading a group's blocks again for each run of parity | 130 to 240 | They are read into reused memory |
| Each decoded block, kept for the merge | 35 to 150 | Blocks that leave the cache are reused. The merge copies what it reads |
| Growing a kept group's buffer after each write | 20 to 50 | It is kept while the group arrives |

**Large steps.** A step took a tenth of the inbox, a rule from when a full inbox lost pieces. But the keeper filled half of the inbox from groups that
were safe on disk, so steps had 2 to 4 MB. A step takes in only about 1.1 MB, and parks the rest. Payments wait in the log behind all of it:

| A step's pieces, at a leader that only parks them | Commit: mean; p99, ms |
|---|---|
| Live entries alone | 4; 10 |
| 0.6 MB | 11; 30 |
| 2 MB | 18; 62 |

The keeper now stops at a quarter of the inbox, which gives 0.8 to 1.2 MB. At a sixteenth steps are half empty, and Mars has time for only about 15 a second.
[Deliveries](intake.md) later took a backlog's pieces out of the steps.

**Go has no priorities.** Up to ten goroutines compute for tens of milliseconds at a time. With six threads, traces showed 10 to 40 others waiting to run, for 7 to 22 ms at p99.
We gave those loops and the helpers threads of their own, and changed their treatment every second or two within one run, so that all variants had the same machines.

| Variant | Commit at an overloaded Mars: mean; p99, ms | Its steps a second | Acknowledgement at a finalizing earth-1: mean; p99, ms |
|---|---|---|---|
| As before | 12.6; 68 | 4 | 25 to 38; 52 to 102 |
| No helpers | 12.7; 50 | 4 | |
| Twice as many threads as cores | 14.1; 58 | 4 | |
| That, with the long computations at niceness 10 | 8.2; 50 | 3 | 21 to 31; 42 to 110 |
| That, with them in `SCHED_IDLE` | 6.9; 31 | 2 | |

Mars's figures are medians of ten seconds each. earth-1's are the range of 12 and 6 seconds in another run, where the medians were 31; 75 and 22; 51.
Where collections were the trouble, no variant differed from the others by more than the noise.

`SCHED_IDLE` is the quickest, but any other program could then stop a thread for seconds, and a collection waits for every thread. So we built
niceness (13cf619), **and took it out again** after one full run. In the dark phase's flood of batches, earth-1's leader starved its own ingesting: a step took 5 s,
its leaders handed over 23 times, and memory reached 629 MiB. Clients and the collector took all the cores, while only the starved work could free memory.
Priorities need batches to be slowed when that work falls behind, which is not built. So backlog work can still make a payment wait for a thread.

## Wrong guesses

**That the finalizer's longer steps held the apply loop.** A step held it for 6 to 19 ms on average. The worst seconds had short steps, with whole blocks in them.

**That helpers were the excess.** Without any, the loops alone still filled the threads.

**That snapshots waste time by coding unsealed blocks again.** That is 0.1% of a leader's profile, in the dark phase and in the catch-up.

**That slow reads had the same cause.** They are timed before the link returns. A balance takes two round trips, one to the leader and one to confirm that it still
leads. On machines 2 to 3 ms apart its mean was 4 to 15 ms, by outpost, and the worst outpost is reported.

## The full run afterwards

One run with less garbage and smaller steps, and without priorities, which verified. Other changes had landed too, and the machines were others.

| | Before | After |
|---|---|---|
| Acknowledgement: median; p99, ms | 16; 943 | 14; 73 |
| A new credit can be spent: p99 beyond light time, mission s | 237 | 93 |
| Balance; statement, p99 ms | 34; 55 | 50; 70 |
| Catch-up, mission hours; wire over coded bytes | 2.69; 1.19 | 2.87; 1.29 |

The last row is worse, and we have not found out why. Mars held little more for 25 minutes after the first shards could have come, and then took in
at most 4.2 million entries a wall second, hardly more than the link brings. So the time was never made up. Smaller steps may be part of that:
they carry 0.8 to 1.2 MB where 1.1 would fill them. Mars also handed its lead over once, as its intake began. Reads were slower for no known reason.
