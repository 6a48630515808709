# Where the time goes

A model wrote this entry. Add a table here after each big change to the catch-up.

## The question

Where does the time of the brief's conjunction go, with a machine for each replica? For each phase, when have half, 90% and all of the machines finished, and what were they doing until then?

One machine can't say. The run needs 105 GB of disk, where it has under 80, and 15 replicas that share 32 cores and one disk would measure each other.
The smallest test bed is a machine for each replica, one for the emulator, and one for the load and the checker.

## The method

This is one run of `bench conjunction` with 09e19816, at the brief's full size: 483,840,000 payments in the dark, five outposts of three replicas, and no vaults. **It verified.**
Each of the 17 machines had 8 virtual AMD EPYC cores, on shared hosts about 2 ms apart. At 60x a wall second is a mission minute, so one number gives both.

Twice a second, each machine recorded its kernel's counters of CPU, disk and network, and its replica's metrics. The replicas of Mars and earth-1 were also profiled throughout.
*Computing* is the replica's share of the machine's cores. *Sending* is all other CPU, which was the network's tunnels and the recorder. *Disk* is the time that cores waited for it, and *withheld* is what the host kept.
With 15 machines, half is the 8th and 90% is the 14th.

## The table, for 09e19816

| Phase | Limit | Half | 90% | Last | Computing; sending; disk; withheld; idle, up to the 90% | The idle waited for |
|---|---|---|---|---|---|---|
| The dark payments are acknowledged | Not a goal: it is 150 times the peak | | | 134 | 30; 5; 0.4; 3; 61% | Commits in turn. Earth-1's apply loop was 60% busy |
| The lit outposts hold each other's payments | 158 | 155 | 360 | 361 | After minute 134: 13; 4; 0.5; 6; 77% | Ceres's link |
| The link returns, and Mars can spend its credits | 22 | | | 23.0 | | Light |
| **The link returns, and the backlog is final** | **143** | **74** | **166** | **166** | 18; 5; 0.6; 7; 70% | Mars's link |

- The catch-up took **1.16 times its limit**. That is 22 minutes of light, and 121 for 416 million entries of 4.19 bytes at 2 Mbit/s, with IP headers and 2% loss.
- The second limit is the first phase and 24 minutes of light. Ceres's 387 million entries need 112 minutes of its link, which fits within the first phase.
- The largest replica took 451 MiB. A payment took 4.87 bytes of history and 22.6 of keys.
- No outpost's disks were busy for over 15% of a phase, and no kernel dropped a datagram for lack of room.

| One request, ms | Limit | Typical | Slowest 1% | Slowest |
|---|---|---|---|---|
| A payment in the catch-up | About 5: a trip from the client, a trip between replicas and a sync | 6.8 | 43 | 569 |
| A balance at full backlog | About 4: two trips | | 17 | |
| A statement at full backlog | The same | | 31 | |

A new payment showed at Mars 26 mission seconds after light could have brought it, and the slowest 1% after **261 s**, where the limit is 60. A new credit could be spent after 41 s and **358 s**, where the limit is 180.

## Why the last were last

**There is no long tail between machines.** An outpost's replicas finished within a second of each other, except that one at earth-2 was 7 late and one at Ceres 4.
Luna was done after 69 minutes, the Earth stations after 74, Ceres after 97, and Mars after 166. Mars has more to receive: 416 million entries, against the 73 million that it sends.

| Minutes after the return | Entries that Mars took in, millions | Its leader computed | What it waited for |
|---|---|---|---|
| 0 to 22 | 0 | 19% | Light |
| 22 to 45 | 0 | 24% | A whole group. Shards came at the full rate, but the sender was still blind, and spread them over many groups |
| 45 to 89 | 9 | 27% | A hole, for just one round trip |
| 89 to 116 | 218 | 60% | Its own CPU, at 8 million entries a wall second. Taking in, making final and snapshots were over half of its profile |
| 116 to 166 | 189 | 38% | The link |

The link was 99% busy from the return to the end, but for three minutes at half its rate when the first reports came. Mars had worked off its wait by minute 116, so **its CPU cost the total nothing, and the 23 minutes over the limit are bytes on the link.**
The link carried 1.21 bytes for each coded byte, where the limit has 1.04. Framing and repair take about 5% in the link's simulation. We did not count the rest by cause.

One fault was not planned. The host withheld 40% of the CPU of earth-1's leader as it began to make the backlog final, and it handed over as sick at minute 50. Mars later reported 22% loss for a moment from before that.
We infer that those two made the hole, and the late new payments. The run of e6b2dca took 1.12 times the limit.

**Ceres was the long tail of the dark phase, at 2.3 times its limit.** Its link was lit, and its backlog grew as fast as the link could carry it. Ceres then held 60 to 67 million entries from minute 107 to minute 227, while that link was about 60% busy.
In all, the link carried 3.7 GB for 1.6 GB of entries. The sender saw one burst of 14% loss, and Ceres changed its leader once, near the end of that standstill. We did not trace the cause.
At the brief's peak this link is under 1% busy. But a relay that passes on a backlog as it arrives has the same growing backlog, so the link's simulation should get this case. [It since has](sheaves.md#each-change), and found one cause.

## What follows

- With 60,000 accounts the machines mostly wait for the link, so what pays is how senders coordinate: no shard should be useless, and a hole should not hold up what lies behind it.
- Taking in groups behind a hole would not have shortened this run. It would have spread Mars's 27 busiest minutes over the 67 in which it took in next to nothing, and it matters once Mars is slower than its link, as with millions of accounts.
- While the replica on the slow host made the backlog final, a command waited 15 to 60 ms there to be applied, against under 1 afterwards. We did not record when the slowest payments came.
- The harder size has no table yet.

## After sheaves and one row

`bench conjunction --payments 100000000` ran three times on each side, in turns, on 32 cores. All six verified. The host withheld much of its CPU in half of them.

| In order | 09e19816 | b9a5fb84 | 09e19816 | b9a5fb84 | 09e19816 | b9a5fb84 |
|---|---|---|---|---|---|---|
| CPU withheld, s | 1,438 | 121 | 1,605 | 1,414 | 12 | 16 |
| Over the floor | 1.37 | 1.39 | 1.57 | 1.86 | 1.19 | 1.27 |
| `ack_p99_ms` | 74 | 70 | 2,067 | 5,652 | 36 | 66 |
| Largest replica, MiB | 451 | 479 | 451 | 484 | 451 | 475 |
| Million a second in `capacity` | 1.11 | 1.12 | 1.64 | 1.10 | 1.32 | 1.56 |
| The median of `steady`, ms | 13.5 | 8.0 | 2.3 | 21.3 | 2.3 | 2.4 |

**The new build caught up later in every pair, and took about 25 MiB more.** We have not traced either. Sheaves are the first suspect, since they were expected to cost Mars's CPU at 60x, and were never timed on real processes.
The next step is to time this case just before and after e76acc80, with each stage's share.

## At full size, with sheaves and parcels

The questions: what does the brief's conjunction take now, without and with references, and does Ceres still start late? Does the harder size come within 1.10 times its floor, with a p99 of 25 ms, when the leaders of both ends are killed in the catch-up?
One machine has neither the disk nor the cores, so the test beds are those above: 17 machines for the brief's size, and 26 for the harder one.

The first run was of 8e29ed26, with no planned fault. **It verified, and it was slower than 09e19816.** The hosts withheld 2 to 29% of the CPU, and 9 to 23% at Mars.

| | 09e19816 | 8e29ed26 |
|---|---|---|
| The catch-up, minutes; over its floor | 166; 1.16 | 178; 1.25 |
| Bytes on the link for each coded byte | 1.21 | 1.31 |
| Minutes until Mars had taken in 10 million entries | 89 | 84 |
| Acknowledgements in the catch-up: median; p99, ms | 6.8; 43 | 8.9; 103 |
| Largest replica, MiB | 451 | 484 |
| Ceres holds the dark phase's payments, minutes after it began | 361 | About 370 |

Mars's leader handed over as sick at minutes 75 and 97. Ceres took in only 20 million entries in the 175 minutes in which its backlog grew.

### The test bed's own limit

The harder size then collapsed in the dark, at 2.2 and at 1 million payments a wall second. Links lost 40 to 98%, and the lit outposts fell ever further behind each other. We suspected the new sender, but 09e19816 did the same on those machines.
All datagrams passed through one machine, whose network carried about 100,000 a second, and its tunnel was at 100% of a core. The four dark links alone send 43,000 at 60x. Senders answer loss with repair and don't slow down, since a link's rate is booked. So they offered 185,000.

With the emulator on five machines, each carrying some of the links, the losses were those of the network file, and no tunnel passed 45%. Only the machine of Mars's links needs the control address.
**The two runs above had one such machine, so some of their excess, and Ceres's late start, may have been the test bed's.** We did not record its tunnel then.

### The harder size, with a third of its backlog

This is one verified run on those 30 machines, with the code just after 8265ec42. It had 8 outposts, 20 million accounts, 500 million dark payments and 2,000 live ones a second. The hosts withheld 4 to 23% of the CPU.
Mars's leader handed over as sick at minute 35. Earth-1's leader was killed at minute 55, and Mars's at minute 80.

| | Target | Result |
|---|---|---|
| The catch-up; its floor, minutes | 1.10 times | 266; 200, which is **1.33** |
| Bytes on the link for each coded byte | | 1.39 |
| Mars can spend its credits, minutes | 25 | 24.7 |
| A new payment shows; a new credit can be spent: p99 beyond light time, s | 60; 180 | **2,919**; **202** |
| Acknowledgements: median; p99; slowest, ms | p99 25 | 11; **164**; 2,408 |
| Largest replica, MiB | 1,918 | **1,968** |

| Minutes | Entries that Mars took in, millions | |
|---|---|---|
| 0 to 111 | 15 | The three changes of leader fall here |
| 111 to 214 | 330 | 3.2 million a minute, where the link brings 2.4 |
| 214 to 236 | 5 | A hole |
| 236 to 266 | 130 | |

Mars's busiest replica used 3.2 of its 8 cores. Making final took 43% of the catch-up, taking in 35%, and snapshots 33%, side by side. The p99 of acknowledgements was 3,678 ms before accounts had one row.
Ceres held the dark phase's payments within a light time of its end, so its late start above was probably the test bed's.

## Three benchmarks, stage by stage

These are one verified run each of 78b03f34, on 32 cores, with a script beside it that sampled each process. **The host withheld nearly a fifth of the CPU time that the last two asked for, so their times say little of the code.**
[The floors](catch-up-floors.md) explains each miss, and what became of the suspicion above.

| `bench conjunction` | `--wages 3000000 --payments 20000000 --replicas 1 --outposts 4` | `--accounts 20000000 --replicas 1 --payments 100000000` | `--payments 100000000` |
|---|---|---|---|
| CPU withheld; used, s | 59; 1,633 | 1,023; 4,951 | 1,234; 5,206 |
| Catch-up; its floor, minutes | 39.4; 27.1 | 79.6; 55.4 | 74.5; 50.4 |
| Mars's intake began in earnest, minute | 37 | 49 | 48 |
| Its entries a second from then on, millions | 5 | 2.9 | 3.0 |
| Earth held all of Mars's entries, minute | 26 | 44 | 37 |
| Ceres's finality began; ended | | 61; 79 | 51; 66 |
| Share of the time: light | 0.56 | | 0.30 |
| Waiting for the link | 0.24 | | 0.24 |
| Committing; applying steps | 0.03; 0.01 | | 0.03; 0.02 |
| Working, of which taking in; making final | 0.17; 0.15; 0.06 | | 0.43; 0.39; 0.33 |
| Snapshots, beside those | 0.08 | | 0.13 |
| Commands beyond 2 ms | 0.002 | | 0.053 |
| Acknowledgements: median; p99; longest, ms | 1.9; 12.6; 66 | 6.8; 47; 135 | 17; 2,863; 3,017 |

The second run printed no shares, and we don't know why. From minute 40 to 66 Mars's leader used 113 CPU seconds there:
25 for making final and installing, 11 for taking in, 7 each for sealing and snapshots, 17 for the links and 5 for the vault.

### The brief's size, on a test bed that loses nothing

This is one verified run of e9f635b1, with the emulator on four machines, whose busiest tunnel reached 53%. No fault was planned, and Mars kept its leader. The hosts withheld up to 23% of the CPU.

| | Limit | 09e19816, one emulator machine | e9f635b1 |
|---|---|---|---|
| Ceres holds the dark phase's payments, minutes after its end | 24 | 227 | 24 |
| Mars can spend its credits, minutes after the return | 22 | 23.0 | 22.7 |
| **The backlog is final** | **142** | 166 | **151** |
| Bytes on the link for each coded byte | 1.04 | 1.21 | 1.11 |
| A new payment shows; a new credit can be spent: p99 beyond light time, s | 60; 180 | 261; 358 | 43; 84 |
| Acknowledgements: median; p99; slowest, ms | About 5 | 6.8; 43; 569 | 7.7; 40; 312 |
| Largest replica, MiB | 512 | 451 | 497 |

Both the code and the test bed changed, so **this doesn't show how much of the gain is the code's.** It agrees with the link's simulation, which gives 1.060.

| Share of the catch-up at Mars's busiest replica | |
|---|---|
| Light | 15% |
| Waiting for the link | 55% |
| Working on steps: taking in 20%, beside making final 17% | 24% |
| Committing steps; applying them | 6%; 1% |

Mars used 3.1 of its 8 cores. Its backlog was still 384 million entries after 60 minutes, and 229 million after 85. From then on it kept pace with the link, so the 9 minutes over the limit are the link's.

### With references

This is one verified run of e9f635b1 with `--references`, on 20 more such machines at the same time. It had 470 million dark payments, since the full number needs 0.2 GB more disk than a machine had.
Mars's leader handed over as sick twice, and earth-1's three times, over the whole run.

| | Without | With |
|---|---|---|
| The catch-up; its floor, minutes | 151; 142 | 177; 138 |
| Details are all at Mars, minutes | | 264 |
| Acknowledgements: median; p99, ms | 7.7; 40 | 14.7; 240 |
| Mars's busiest replica: cores; the collector's share | 3.1; 3% | 4.5; 10% |
| Its share of the time in taking in; making final; applying payments; waiting for the link | 20; 17; 4; 55% | 45; 36; 12; 29% |
| A statement; a search: p99, ms | 39 | 156; 123 |

**References cost 20% here, where the runs at a twelfth of the size showed 2%.** After 156 minutes Mars lacked 55 million entries, and had 200 million more still to make final, so its CPU was behind as well as the link.
Each stage took about twice as long. We did not find how much of that is the details' and how much the host's, since the two runs had different machines.
Reading every payment's details back, at both its homes, took the checker 22 minutes. At a twelfth of the size, cfb0ff15 took 9,801 and 9,888 s with references and 9,560 to 9,691 without, and its details took 14,011 and 14,090 s.

## What the audit trail costs

c0cec474 has banks' positions, returns, receipts, four eyes and the audit trail. It ran in turns with 09e19816 on 32 cores, and all runs verified. The host withheld far more CPU from the new build.

| In order | 09e19816 | c0cec474 | 09e19816 | c0cec474 | 09e19816 | c0cec474 |
|---|---|---|---|---|---|---|
| CPU withheld; used, s | 7; 417 | 196; 556 | 57; 425 | 144; 563 | 63; 436 | 133; 546 |
| `steady --outposts 3`: median; p99, ms | 2.9; 8.5 | 10.6; 44 | 3.7; 9.3 | 6.9; 19 | 4.3; 12 | 6.5; 16 |
| Batches, million a second | 1.40 | 1.11 | 1.42 | 1.22 | 1.30 | 1.24 |
| Single payments, thousand a second | 112 | 41 | 78 | 49 | 83 | 44 |
| Payments' p99 beside 10,000 holders on TLS at the leader, ms | 8.4 | 8.8 | 6.7 | 9.3 | 6.7 | 6.1 |
| The same while all reconnect | 115 | 274 | 246 | 778 | 169 | 415 |

Three more pairs then ran on a quiet host, which withheld under 3 s from each run.

| | 09e19816 | c0cec474 |
|---|---|---|
| `steady --outposts 3`: median, ms | 2.69, 2.50, 2.64 | 2.82, 2.70, 2.75 |
| Batches, million a second | 1.48, 1.54, 1.45 | 1.45, 1.49, 1.44 |
| Single payments, thousand a second | 115, 114, 112 | 79, 77, 81 |
| Payments' p99 while 10,000 holders on TLS reconnect, ms | 84, 45, 37 | 152, 174, 112 |

Before the trail, net/http had 96 thousand single payments against 110, and the same median. The benchmarks pay with an operator's token, so each request now makes a record, which a holder's or a gateway's doesn't.
One rough local pair gave 88 thousand against 128. Its profile was flat: describing the request took 4% of the leader's CPU, and no other new function stood out. [A later entry](single-payments.md) has the causes, of this and of the reconnection.
The 157 ms beside holders at the leader, from [one rough run](net-http.md#speed), did not recur.
