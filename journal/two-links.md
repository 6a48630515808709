# Two links, and what a sender does before it knows

A model wrote this. Times are mission minutes. Figures are times the floor, one run each, from the link simulation unless they say otherwise.

## The problem

[The rewritten sender](one-carrier.md) was slower than the fourth release's on two links and on small backlogs, and tests had been loosened to let it in. One run of a case says little, since the result depends
on where the dark senders' laps stand when the link returns. So these cases ran with three lengths of blackout.

| Case | The fourth release | The rewrite | Now |
|---|---|---|---|
| Two links, 484 million payments | 1.22, 1.29, 1.26 | 1.21, 1.39, 1.20 | 1.17, 1.14, 1.16 |
| Two links, 200 million | 1.42, 1.30, 1.40 | 1.50, 1.43, 1.47 | 1.28, 1.30, 1.26 |
| Two links, 60 million | 1.29, 1.22, 1.27 | 1.34, 1.39, 1.30 | 1.10, 1.21, 1.12 |
| Two links of 250 kbit/s, 60 million | 1.28, 1.26, 1.25 | 1.29, 1.29, 1.30 | 1.21, 1.20, 1.22 |
| Their longest standstill, in minutes | 25, 26, 19 | 12, 19, 20 | 21, 21, 19 |
| Half the rate, 60 million | 1.16, 1.29, 1.30 | 1.25, 1.19, 1.23 | 1.11, 1.16, 1.13 |
| Steady, 60 million | 1.08, 1.14, 1.07 | 1.09, 1.22, 1.13 | 1.07, 1.12, **1.11** |
| Lit for 4 and dark for 2, 60 million | 1.14, 1.16, 1.30 | 1.23, 1.29, 1.29 | 1.13, **1.29**, 1.30 |
| The return path dark for 90 minutes, 484 million | 1.09 | 1.27 | 1.08 |

Bold figures are still worse than the release's. Of 11 drawn conjunctions that both ran, 8 are quicker now. The others took 1.24, 1.21 and 1.17, against 1.23, 1.14 and 1.16.

Most of these runs used a scratch build that counts the shards of large groups and doesn't code them. Coding is over half of a run's time. That build was 4.5 times as quick, and gave the same figures in the two cases that were compared.

## Where the time went

A trace gave, for each minute, how much of what reached Mars was new. The links were nearly always full, so the waste was in what they sent.

| Waste | Change | Gain |
|---|---|---|
| Both dark links went round the whole backlog, with the same data shards | The lesser link keeps to its own portion, and sends the rest once in 16 laps. It sends only parity, and takes the other portion from the new end | With the next two, 1.34 to 1.11 at 60 million. The new end alone: 1.50 to 1.35 at 200 million |
| A small group was sent once in a lap, so the backlog waited up to a lap for it | It gets a part of every step, and twice its need | Half the rate: 1.29 to 1.13, with the next |
| Repeats of live entries took 12% of the link, and a third at half the rate | They are half a lap apart | |
| A report counted one link's data shards, while the other's copies of them were in flight. The group then waited a round trip | Parity only, even if no report shows yet that the other sender holds the stream | 1.36 to 1.17 in one run |
| A group that had been started over was topped up with positions that had arrived, once in each round trip | It moves to fresh positions once a report shows any of it | 1.86 to 1.26 in one experiment |
| Joining small groups in the dark gave up what had arrived of them | The joined group gets one copy at once | 1.16 to 1.11 in one steady run. If that copy falls into an outage, nothing is gained |
| The silence before a network's start and one blackout passed for a rhythm. The link then idled through a forecast outage | That silence doesn't count, one cycle must repeat within 1%, and what is known to be lost is sent in any case | 1.27 to 1.08, and 1.57 to 1.17. Only a drawn case showed the second |
| Two links disagreed on the backlog's head, and each left one group to the other | The head ends once reports must have shown it | The relay's standstill fell from 350 minutes to 26 |

**The costs.** Parity takes about ten times the CPU of data, which matters only at 60x. If Mars can send nothing at all and only the lesser link is lit, a large backlog takes [far longer](#only-the-lesser-link) to cross.

**Tried and dropped.** Not sending again what only the opposite link's outage has put in doubt gained 1.7 minutes with a dark return path. On a flapping link it cut the share in order from 42% to 24%. It was three lines, and was not committed.

## Darkness and a slow link

A short link spreads its backlog once a group has lost most of its shards. A group of which nothing arrived counted too. A slow link always lets some through, so that group no longer counts, and a reported outage ends the spreading.

## Each miss, and its floor

A sender hears of its own link's return after 22 minutes, and of a one-way outage, a loss or another link after 42 to 44.

| Case | Target | Now | The floor, and the cause |
|---|---|---|---|
| Steady | 1.04 | 1.056 | Framing, margins and live entries make 1.04. Copies of live entries and announcements take the rest |
| Two links | 1.08 | 1.14 to 1.17 | With no waste it is 1.05. The best link's 22 blind minutes are a fifth of the backlog, and the other learns which fifth between minutes 42 and 64. So a fifth of what that one sends until then is wasted, which makes 1.10. Weaves that the return cuts, and the laps over the other portion, add the rest |
| Flapping | 1.15 | 1.05 to 1.13 in 10 of 12 rhythms | An outage that begins within a round trip of the end is learned too late: 1.17 here, and 1.29 at 60 and 30 on a narrow link. Outages too brief to count as darkness are never learned: 1.24 |
| Its standstill | A cycle and 10 | 28 to 92 | A rhythm shows a light time after its second outage, or two if it is one-way, and the top-ups need another. Until then every woven group is short |
| New payments meanwhile | An outage and 10 | 5 at 4 and 2, 10 at 7 and 4, 21 at 30 and 14, 46 at 75 and 37 | Met there. With outages that are never learned it is 83 |
| A slow or lossy link | 1.12 | 1.09 to 1.21 | Margins are three and a half deviations, which grow with the loss. The sender also doubts a steep loss for a round trip, and finds the last short groups by chance |
| An outage of 2 minutes near the end | 7 | 3 to 17 | Six weaves are in flight, and each needs its own 2 minutes of extras, which makes 12. Only parity across groups would need them once |
| The standstill after a return | 10 | Up to 22 | [22 for any sender that wastes nothing](bugs/two-narrow-links.md) |
| The relay | 1.10 | 1.07 to 1.11 | Live entries take 5.5% of the direct link, where the floor counts 2.3. With framing and margins that makes 1.07 |
| An outage that is longer than the spare time | Its length and a round trip | Can double a short catch-up | A sender that has finished learns of the loss a round trip after the outage began, and its repair needs another light time. The drawn case in `knownMisses` takes 117 minutes, against a limit of 97 |
| Two links on real processes | 1.15 | 1.35 to 1.58, on small backlogs | The floor is 28 minutes, so [both senders are blind throughout](#why-real-processes-are-slower). The full size has not been run with this sender |
| Flapping on real processes | 1.2 | 1.25 to 1.30, on a small backlog | Not traced. A backlog so small ends before the sender can have seen the rhythm, and the counting model gives 1.19 for such a sender |

These floors count the live entries' coded bytes. Without them a floor is 0.5% lower at the full rate, 1% at half, and a tenth at a twentieth.

**Not built.** The best link could announce where its lap stands, and the other could keep half a lap away. On paper that gives 1.07 to 1.10 at any size, and ends the cost to a mute Mars. It needs a new record.
Receivers could report brief outages, which their counters show exactly.

## Real processes

One run each, on four cores of a busy host, at an eighth of the rate and with one replica for each outpost. All verified.

| Case | The fourth release | Now |
|---|---|---|
| Two links, 7.5 million payments | 52 minutes, or 1.87 | 38 minutes, or 1.35 |
| Lit for 7 and dark for 4 | | 1.30 |
| One link, 20 million; the same with 125,000 wages | | 1.19; 1.18 |

Eight more ran side by side on a 32-core machine, which they kept about 70% busy. All verified.

| Case | The fourth release | Now |
|---|---|---|
| Two links, 7.5 million, twice | 1.82, 1.66 | 1.45, 1.58 |
| Two links, 30 million | 1.54 | 1.49 |
| Lit for 7 and dark for 4 | 1.38 | 1.25 |

So real processes miss their targets of 1.15 and 1.2, and two links gain far less than in the simulation. [A trace](#why-real-processes-are-slower) shows why.

In production mode, 90,000 payments with long memos crossed a link behind an nftables rate limit. At the stated 2 Mbit/s they took 55 s, as with the release, and the limit dropped nothing and was 95% used. At half of it they took 117 s, against 122.
This sender to the release's receiver took 59 s, and the reverse 62.

**With a million accounts at the full rate** the catch-up took 2.7 to 3.1 times its floor. By minute 42 Mars had 115 MiB of whole groups on its disk, which is about the backlog, and it needed until minute 79 or later to take them in.
Its inbox was full all that time. So most of the time goes after the link, and `wire_over_coded` counts the spare shards that are sent meanwhile. The link itself was 12 to 16 minutes over its floor of 30. Advices take up to a quarter of it,
and the benchmark restarts a lone sender just before the return, which probably then joins its small groups.

## A second model's check

### Why real processes are slower

A scratch build logged every shard that reached Mars in `bench conjunction --payments 7500000 --link-rate 0.25 --rate 50 --accounts 7500 --both-links`.
It ran on four cores of a busy host, and the last two runs shared them. All verified. The floor is 28 minutes, of which 20 to 22 are light time.

| Run | The large groups are whole, at minute | Committed | Final everywhere | Times the floor |
|---|---|---|---|---|
| One replica | 34 | 36 | 38 | 1.36 |
| One replica, again | 36 | 39 | 40 | 1.45 |
| One replica, short of CPU | 32 | About 63 | 80 | 2.82 |
| Three replicas, short of CPU, and Earth's leader killed at minute 16 | 30 | Over 70 | 77 | 2.75 |

- **The simulation stops its clock earlier.** It ends when Mars holds the entries, which costs it no CPU. A backlog this small is woven whole, so it is all complete at about one time, and committing and finalizing can't overlap the link.
  That took 4 minutes, or 0.14 of the floor, and 47 when Mars was short of CPU. The link alone took 1.07 to 1.30.
- **Both senders are blind throughout,** and the group that gets least from them decides. In the first run Earth had just restarted, and gave the older groups 23% of their shards and the newer ones 60%. Why was not traced.
  Groups were whole between minutes 26 and 34, and over half of what came in that time was for groups that were already whole.
- **They sometimes cut differently.** Ceres cuts the backlog as it arrives, and joins groups only when a lap begins. In the second run it sent half cells for 8 minutes, where Earth sent whole ones. That wasted over a fifth of its link meanwhile.
  Earth alone then finished four groups, 2.3 minutes after the rest. In the first run only small groups differed, and cost no time.

No large cell had two hashes, and hardly any position came twice. The killed leader's successor took over its groups, but by then the shards that were needed had left. An earlier failover was not tried.

### Only the lesser link

These are full conjunctions, with light times and rates divided by the scale. Earth's channel with Mars stays dark.

| Case | Scale | The fourth release | The rest once in 16 laps | In 4 | In 2 | In every lap |
|---|---|---|---|---|---|---|
| Ceres's channel returns both ways | 8 | 1.21, 1.21, 1.20 | 1.19, 1.19, 1.19 | | | |
| The same | 4 | 1.10, 1.10 | 1.11, 1.13 | | | |
| Mars can send nothing | 8 | 2.3, 1.9, 1.7 | 11.8, 11.2, 11.1 | 3.9 | 2.8 | 2.4 |
| The same | 16 | 2.9 | 35.7 | 8.6 | 4.2 | 4.6 |
| For the price: both channels return, mean of four | 4 | | 1.22 | 1.23 | 1.25 | 1.27 |

The common case is within 3% of the release, either way. A mute Mars is much worse off, and no number of laps ends that without giving up what two links gained. The sender [now uses 2](#two-laps).

### The changed tests

- A third of the link for each lane can't hold once traffic outruns it, since the backlog must then advance in order. But new entries stop altogether beside a backlog, from a load of 0.55, and so do those that touch the far end's accounts.
  At 0.73, none of 1.7 million arrived in ten minutes. Watermarks and advices do get through.
- The test of a slow link's first reports lost its assertion with the field that it read. What was left watched a count that the sender no longer lowers. It now also checks that flights still count until a report can have shown them.
- The 12 cases that were dropped from `TestFullHealthy` had no limit of their own, but did check that the catch-up ends and that no queue overflows. They pass, and are back.
- The two known issues at an eighth of the rate have stricter targets than before, and their old cases must now pass. The pinned 457 is still exact, and follows from the wider margin for extras.
  The four new misses are new cases, and are bounded on both sides. Drawn cases are held to 1.2, which is looser than the targets.

## What the whole suite then found

A model wrote this. We tried four laps (a6da4d66). At full size, the link that flaps one way then took 254 minutes in place of 225, and finality stood still for 155 in place of 42.
That failed its test, so we went back to 16. [The laps were not the cause](#two-laps).

The overload alarm's test assumed that its narrow link carries 1,400 payments a minute. At 2.5 times that load it now carries 1,640, by the growth of its backlog over 80 minutes.
The alarm's figure of 2.12 to 2.14 was therefore right, and the test now expects 2.13, with the same tolerance.

## Two laps

A third model wrote this.

**Why the laps seemed to matter to a flapping link.** The simulation has one source of chance, so any change to a sender also changes the moment at which the link returns. Four laps drew a bad moment.
A trace of that run showed one group that stayed about 100 shards short, although it was topped up in each round trip. A group that has been started over moves to a random place in its parity, once a report shows any of it.
On a flapping link its top-ups could already be past that place, so it sent the same positions again. It now moves only forwards. The same run then took 225 minutes in place of 254, and stood still for 42 in place of 155.

With that fixed, the laps are a plain trade. These figures are times the floor. An eighth of the rate keeps the real light times.

| Case | The fourth release | The rest once in 16 laps | In 2, which is kept | In every lap |
|---|---|---|---|---|
| Both links return, at an eighth of the rate, four runs | | 1.16 to 1.19, mean 1.173 | 1.15 to 1.19, mean 1.180 | 1.18 to 1.23, mean 1.205 |
| Mars is mute and only Ceres's link is lit, at an eighth of the rate | | | 1.7, 2.0 | |
| The same at scale 8 | 1.7 to 2.3 | 11.4 | 2.6, 2.7 | 2.4 |
| The same at scale 16, with groups of one block | 2.9 | 36 | 4.2, 4.3 | 4.6 |

So two laps end most of the regression, for half a minute in 96. They are still up to half slower than the release, and the test's limit of 3 is missed at scale 16.
There every group is small enough to count as urgent, and a lap sends each twice over.

| Also tried, in a scratch build | Mute at scale 8; at 16 | Verdict |
|---|---|---|
| Two laps, and urgent groups only once in a lap | 3.5; 2.9 or 5.3 | No gain. Some groups probably fall short by chance, and wait for their next turn |
| That, and only the backlog's head is left out of every second lap | 4.0; 5.6 | Longer laps make the head wait longer |

**The test of frequent brief outages** had one seed, whose standstill fell from 90 minutes to 46 when its moment was drawn anew. It now tries up to six seeds until one misses, and holds each to the same bound.
