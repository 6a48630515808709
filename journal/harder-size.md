# The harder size on separate machines

Written by a model.

## The question

Does the harder size hold with three replicas an outpost, each on a machine of its own? That is 8 outposts, 20 million accounts,
1.64 billion payments while Mars is dark, and 2,000 live payments a second in the catch-up. Both ends' leaders are killed, and a wiped replica is rebuilt.
The targets are 1.08 times the floor, flat memory, and a run that verifies. On the same machines, does the reference conjunction take 155 minutes or less?

One machine can't say. The 24 replicas need about 500 GB of disk, where it has 60, and each must make 3 million entries final a second, which takes about three cores.
The smallest test bed is a machine for each replica, one for the emulator and one for the load and the checker.

## The runs

Each machine had 8 virtual cores and 23 GiB of free disk, on shared hosts that withheld about 5 to 15% of their time. The round trip between machines was 1 to 2 ms.
All ran at 60x with TLS, and without vaults, for lack of disk. The large networks had shares of 14% each, but 5% at Mars and 11% at Ceres. Half of their accounts were dormant,
and their live payments shared requests (`--join`). Each column is one run.

| | A rehearsal | The reference size | The harder size, unpaced | The harder size |
|---|---|---|---|---|
| Commit | 1cc7c3c | e6b2dca | e054caf | 89884c9 |
| Dark payments, millions | 200 | 484 | 1,640 | 1,640 |
| Millions of those a wall second | 3.1 | 2.3 | 4 | 2.2, by `--dark-rate` |
| Catch-up; its floor, minutes | 161; 97 | 158; 142 | Given up | 700; 605 |
| Times the floor | 1.66 | 1.12 | | 1.16 |
| Acknowledgement in the catch-up: median; p99, ms | 15; 20,546 | 13; 84 | | 12; 843 |
| Verified | Yes | Yes | No | **No** |

**The harder size did not verify, so its figures don't count, and stay out of the manual.** All eight histories of 1,750,833,970 entries agreed, and every rule held but `stays-spendable`.
That rule found credits "incoming" after their `spendable_by`. The benchmark recorded `not_found` as incoming, and an advice clears a credit before its entry arrives.
The ten findings that were printed all date from between Mars's first advice and its first entries, so we take them for false alarms. The checker now tells the two answers apart. The run has not been repeated.
A second model agreed, and noted that a `spendable_by` which is too early now passes if only `not_found` came before it.

In that run Mars could spend its credits after 24.4 minutes. **Over one new payment in a hundred showed at Mars only hours later** (p99 30,149 s, median 33).
Some new entries travelled as coded blocks, which Mars can't read until the backlog before them has come. [They now go plain](plain-blocks.md). A statement at full backlog took 75 ms at p99.

Memory was flat: 1.61 GiB at 10 million pending, and 1.73 at full backlog. By the kernel's own mark, one replica of 24 touched 2.04 GiB as it ended its catch-up.

The wiped replica, at luna, fetched 18 GB in 228 s, and voted again after 346 s. Mars's leader was killed, and another led 0.1 s later.
**The kill at earth-1 hit a follower,** since that replica had handed over its lead as sick 36 s before. So the sender changed in mid-catch-up, but not by a crash.

## Why the targets are missed

- **The floor leaves out what else the link carries.** By calculation, 2,000 live payments a second take about 4% of it. In the link simulation, framing and repair take 5%. That is 1.09 before any fault.
- **A short burst of loss costs a round trip.** At 60x, a host that pauses for 0.3 s loses 18 mission seconds. We infer such pauses from the loss that the sender reported. The groups in the burst wait 44 minutes for their top-up, and Mars takes in little of what lies behind them.
  Finality at Mars stood still for about 45 minutes three times at the harder size, and twice at the reference size. The first time is after the return, while the sender can't know what has arrived.
- **Mars makes up such a wait slowly.** With 60,000 accounts it worked off 8 million entries a wall second, where the link brings 3.4. With 20 million accounts it did about 4, where the link brings 2.5.
  At real speed the link brings a sixtieth of that, so this cause belongs to the emulation.

The next thing to try is to take in the groups behind a hole while it is open, so that only finalizing is left when it closes.

## What failed

The unpaced run made payments faster than the outposts could take in each other's. Their links fell hundreds of millions of entries behind, and the link to Ceres lost a fifth of its datagrams, probably because the emulator's machine was full.
Entries that waited behind gaps took 5.6 GB at earth-1, which would have filled its disk. That load is 33 times the peak, so we paced the next run.

The rehearsal's p99 of 20 s was not traced. Its load allows 512 payments in flight at an outpost, so it queues once answers take over 30 ms, and earth-1 was rebuilding a replica meanwhile.

## Earlier releases

These had 6 cores for each replica.

`bench conjunction`, at 60x on separate machines that were 3 ms apart. Mars is dark while 483,840,000 payments are made. Then only its
channel with earth-1 returns, under peak load. Each column is one run, and both had the same machines.

| | Target | The third release, at b2c8beb | The second release |
|---|---|---|---|
| Mars can spend its credits, mission minutes | 25 | 23.4 | The whole catch-up |
| A new credit can be spent: p99 beyond light time, mission s | 180 | 106 | Hours |
| Catch-up with stamps spaced as in real traffic, mission hours. The floor is 2.36 | 2.5 | **3.05** | 4.27 |
| Wire bytes over coded bytes | 1.10 | **1.38** | 1.27 |
| A new payment shows at Mars: p99 beyond light time, mission s | 60 | **69** | 55 |
| Largest replica's memory, MiB | 512 | 442 | 440 |
| The same at 10 million pending, then at full backlog | flat | 438, 438 | 424, 434 |
| History with indexes; keys, bytes a payment | 6; 32 | 4.86; 22.6 | 4.94; 22.6 |
| Balance at full backlog, p99 ms | 5 | **23** | 22 |
| Statement of 50 rows at full backlog, p99 ms | 50 | 37 | 42 |
| Acknowledgement during the catch-up: median; p99, ms | p99 20 | 17; **98** | 14; 73 |

- At 60x these machines fall behind the link, so the catch-up depends on them. [On others](intake.md#the-full-run-afterwards), the second release
  took 2.82 hours, and earlier builds of the third 2.57 to 2.87. The [link simulation](earlier-figures.md#links-that-are-not-ideal) gives 2.51.
- The benchmark sends the dark phase's payments as fast as it can, so their stamps lie closer than in real traffic.
  The codec then takes 4.18 bytes a payment in place of 4.21. The catch-up includes 57 mission seconds, calculated, for that difference, and the second release's 21 minutes.

## The question that is left

Does the harder size verify, with the real leaders of both ends killed? Do new payments show at Mars within a light time once their repairs can be read at once?
And what does the reference conjunction take with the release's code? One machine still can't hold the first, so the test bed is the same.

## The verified run

This is one run of fb481f9, on the same kind of machines. **It verified:** all eight histories of 1,786,741,689 entries agreed, and every rule held.

| | Target | Result |
|---|---|---|
| Catch-up; its floor, minutes | | 719; 617 |
| Times the floor | 1.08 | **1.16** |
| Mars can spend its credits, minutes | 25 | 24.3 |
| A new payment shows at Mars, p99 beyond light time, s | | 83, where the last run had 30,149 |
| A new credit can be spent, likewise | | 880 |
| Memory at 10 million pending; at full backlog; largest sample, GiB | 2 | 1.63; 1.77; 1.85 |
| Acknowledgement in the catch-up: median; p99; worst, ms | p99 25 | 16; **3,678**; 6,701 |
| Statement at full backlog, p99 ms | | 173 |

The faults did not fall as planned.

- One replica at earth-1 fell behind in the dark, and began to fetch a snapshot beside its own 20 GB, which its disk had no room for. It stood aside with an alarm, and earth-1 ran the catch-up on two replicas.
- The link returned five minutes later than we expected, probably because the benchmark waited for that replica. So our timed faults came at full backlog, before the return: a wipe at luna, and the kills of both ends' leaders. The wiped replica was rebuilt as the catch-up began.
- Late in the catch-up we killed Mars's leader again, and wiped the full replica, which was rebuilt too. **Earth-1's leader was never killed in the catch-up itself.**

The slow acknowledgements were not traced. The reference conjunction was not repeated, for lack of time.
