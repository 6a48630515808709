# Sheaves

A model wrote this entry and the code. It builds on three trials that models made outside the repo: a counting model, a proof of the code on real bytes, and a patch of two lines.

## The problem

A sender to Mars learns what has arrived 44 minutes late. Until then two senders overlap, and the group that got least decides the time.
Two links took 1.18 times their floor, and a mute Mars over twice. A late outage of two minutes cost up to 17.

A **sheaf** is parity across all the groups of a backlog. Any of it is of use until the whole backlog has arrived.

## What the counting model said

These are medians of 3 seeds, as the time over the floor and the mean lag in minutes.

| Sender | One link | Two | Two, 200 million | Random spells |
|---|---|---|---|---|
| All groups woven, always | 1.06, 68 | 1.04, 33 | 1.02, 13 | 1.08, 115 |
| Woven in silence, and then in order | 1.06, 17 | 1.11, 33 | 1.22, 20 | 1.27, 107 |
| Sheaves, with only parity in silence | 1.06, 25 | 1.04, 27 | 1.02, 13 | 1.12, 97 |
| Sheaves, with data shards in silence | 1.06, 17 | 1.04, 26 | 1.02, 13 | 1.13, 98 |

So no sender of groups alone gets both the time and the order.

## What was built

| Question | Chosen | Why |
|---|---|---|
| One sheaf, or one for each stream? | One | The model shows no difference, and one needs no weights |
| What is a column? | Every *n*th shard | The proof had runs of 13 shards of each group. An outage then takes the same columns from all the groups of a weave |
| How is that read? | Each end copies the members into a file, column by column | Reading every *n*th shard from the ledger would read each block 13 times |
| Where are the members that the far end has committed? | It reads them back from its streams, and checks their hashes | Keeping their shards would miss those that came before the sheaf did |
| How do senders pool? | A sender takes up the sheaf that the far end reports most of | Numbering by cell would need the receiver to subtract one version from another. Only a lesser link sends parity blind, so little is lost |
| Who sends it? | A lesser link, any link in an outage that it expects, and any link in place of extras | The best link's laps stay as they were |

## Measurements

All are from the link simulation at real speed, which runs in virtual time and charges nothing for CPU. A run at full rate takes minutes, so most are of narrower links, whose framing costs 3 or 4 points more.
**One steady link takes 1.09 to 1.10 there, where it takes 1.06 at full rate.** The harness is `x_test.go` in 9a8215df. The issue asked for 20 seeds of each, and we ran 2 to 8.
Cells are the median and the worst time over the floor, and then the mean lag in minutes.

| Case | Seeds | Before | The patch alone | Sheaves, only parity in silence | **Sheaves, data in silence** |
|---|---|---|---|---|---|
| One link, 1/16 of the rate | 4 | 1.10, 1.10; 24 | 1.09, 1.10; 22 | 1.24, 1.24; 30 | 1.09, 1.09; 23 |
| 40% loss, likewise | 4 | 1.26, 1.27; 62 | | 1.37, 1.45; 72 | 1.26, 1.27; 63 |
| A late outage of 2 minutes, likewise | 4 | 1.16, 1.16; 27 | | | 1.10, 1.10; 25 |
| Drawn rhythms, likewise | 8 | 1.13, 1.16; 47 | | | 1.13, 1.15; 47 |
| Random spells of 7 and 4 minutes, likewise | 8 | 1.34, 1.59; 126 | | | 1.30, 1.40; 119 |
| Two links, 1/8 of the rate | 2 to 4 | 1.20, 1.21; 36 | 1.18, 1.19; 32 | 1.22, 1.23; 40 | 1.10, 1.10; 32 |
| The same with 200 million payments | 2 to 4 | 1.32, 1.37; 26 | | 1.32, 1.33; 26 | 1.08, 1.08; 16 |
| A mute Mars with only Ceres's link, likewise | 2 | 2.09, 2.14; 212 | 1.43, 1.47; 122 | | 1.11, 1.11; 75 |

At full rate, with the timers of 60x, e76acc80 took **1.06 on one link and 1.10 on two**, where 09e19816 took 1.06 and 1.18 (`TestFullTrouble`, one run each). The target for two is 1.06.

A 2-minute outage 11 or 30 minutes before the end costs 3.0 and 2.6 minutes on the narrow link, and one of 30 s costs 1.6 and 0.9.
At full rate, 30 minutes before the end, outages of 5 s, 30 s and 2 minutes cost 0.9, 1.6 and 3.2 minutes.

We kept data in silence. The model gives the two the same total time, so our build of the other is probably at fault for much of its loss: its two blind senders make different sheaves, and it leaves the groups outside the sheaf until last. We did not trace that. It loses on order in the model too.
The patch weaves every backlog whole in silence. It helps only a mute Mars, and we did not keep it.
The sender with only parity is `Options.SheavesInSilence` in 9a8215df.

**We have no timing on real processes.** Our one benchmark had a limit of 135 s, which ended all six runs before the links returned. Until then memory and CPU were about as before.
One run with 20 million payments, on a machine that was overloaded, decoded sheaves at three outposts and passed the checker. This takes about 4 minutes:

    meridian bench conjunction --both-links --payments 30000000 --link-rate 0.25 --rate 50 --accounts 7500 --replicas 1

## The policy did not end smaller

The rules for heads and for lesser links' laps are gone, and `policy` with `order.go` and `weave.go` went from 982 lines to 948. But choosing and keeping a sheaf adds 350. Three rules could not go:

| Rule | Without it |
|---|---|
| Repeats of late groups (`late.go`) | **Random spells took 1.21, 1.24 with a lag of 115**, against 1.28, 1.45 and 124 with it (6 seeds). But the median longest standstill rose from 55 minutes to 86, and the worst to 145, past the alarm `stalled`. Without sheaves the same deletion gave 1.28, 1.46. Repeating only the oldest group gave 1.24, 1.39, and standstills of 170 minutes in the policy's own test (1b7dc5ab) |
| Passes within a lap | If the link returns while a lap is at the newest end, Mars takes it all in only at the end |
| Extras and laps of groups, for a backlog of under a round trip | See the first wrong guess |

The first is a real trade-off, and the tests hold the standstill. Whoever values the total time more can delete that file.

## Wrong guesses

- **A sheaf suits any backlog.** A small one is woven whole in silence, so the far end has much of each group's own parity, which is no help to a sheaf. With 60 million payments, half the rate went from 1.13 to 1.75, and two links from 1.10 to 1.37. Such backlogs now get no sheaf.
- **The groups outside a sheaf can have laps at a small share.** New groups kept each lap from ending, and a mute Mars took 1.3 to 2.9. Each group is now paced by itself, against the copies of the sheaf.
- **A sheaf should be replaced often, to keep those groups few.** A replacement wastes all the parity that a mute far end has had. At every 1/64 of growth that would hit nearly half of such catch-ups, and at every eighth about one in twenty, by calculation. It remains a known issue.
- **A pile with no list of members can go after 5 minutes.** On a link with a rhythm the list takes several cycles to come, so every pile was dropped, and two seeds of eight lost 6 and 8 points.
- **Once a sheaf has begun on an erratic link, top-ups should stop.** It changed nothing: 1.29 either way.

## Review

Another model reviewed this.

- **A mute Mars could wait for ever.** In silence a lesser link gave the sheaf's members no share. With no room for the sheaf at Mars, or 12 wrong bytes in Ceres's copy, a catch-up had not ended after 38 times its floor.
  The members now get a sixteenth, one after another. Both cases end at 20 times the floor, and two mute catch-ups whose sheaves decode take 1% longer (one seed each, on links of a sixteenth).
  A larger share would end sooner. But while Earth's link is lit too, the share repeats what Earth sends.
- **A replaced sheaf kept out its successor.** On a tight disk the smallest pile went first, which was always the one that was arriving.
- These held in the link simulation: a failover at one of the three outposts in every light time, and shards with random names and bytes, some under a true sheaf's hash. Those cost time, and caused no fork.
- On real processes, a backlog of 300,000 payments with memos began on 09e19816. Mars's last replica was upgraded during the catch-up, and its leader was then killed. No sheaf was made before that upgrade, one decoded after it, and all histories had one hash. So did a mute Mars with only Ceres's link.
- With only Ceres's link lit, a mute Mars gets none of Earth's new details, with sheaves or without. Earth can't know that Ceres would get them through.
- A pile whose members are never all committed, as when it comes after a restore that cut them, stays until later piles push it out.

## What is left

- Random spells miss their target of 1.10, 1.20. Repeats of late groups and copies of live entries each take about 8% of the link.
- A sheaf is usable only when it is whole, so at 60x Mars decodes and takes in the lesser link's half after the link has finished.
- We did not try passes of an hour on an uplink of 256 kbit/s, half the rate at full size, or a relay's growing backlog.
