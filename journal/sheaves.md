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

## At full size

A later model did this part. **The misses above were mostly those of narrow links.** At full rate and real speed, the same sender took 1.065 on two links and 1.061 to a mute Mars.

A full-size run took 390 s of one core. Paged files in the simulated disk, and leaving out a link that never returns, made that 114.
For trials we also built the package with shards of 128 bytes that the link charges as 1,364, and pieces shortened to match, which takes about 50 s. Counts of shards and datagrams stay the same.
The figures in this section are from that build, and **[those with a sheaf are about 4 points too good](#twenty-seeds).** One steady seed was run both ways, and took 150.9 minutes in each. The issue asked for 20 seeds, and we had CPU for 1 to 5.

### Every minute of a steady link

It takes 151.1 minutes against a floor of 142.6. The rows are counts of shards from one run's trace, and arithmetic.

| Cause | Minutes | Can it go? |
|---|---|---|
| Our headers and tags, 36 bytes in 1,400; pieces' headers; the pacer's headroom | 3.7 | Only with a new format. A tag of 12 bytes would save 0.35 |
| Live stripes, reports and beacons, beyond the live entries' coded bytes | 1.1 | By delaying live entries |
| Copies of live entries, until reports have shown the link lit for a light time | 1.4 | No. They hold the live p99 under 10 minutes if the link flaps |
| Margins of 3.5 deviations | 1.2 | At the price of holes, each a round trip long |
| By difference: small groups, those cut afresh at a return, and entries that the floor leaves out | 1.1 | Not traced |

The first two rows are what a perfect code takes too. We cut nothing here. What real machines add is trouble, so we put that in the simulation.

### Each change

Cells are times the floor, by seed. Each column adds to the one before, and a blank was not run.

| Case | Before | Loss must last; lost data is sent again; no extras for what a better link sends | Only a lap that repeats counts as woven; no endless live copies beside a sheaf | Repeats get a fixed share, and none beside a sheaf |
|---|---|---|---|---|
| Three minutes of 22% loss and a failover | 1.087 | 1.072 | | 1.072 |
| Its mean lag, minutes | 43 | **53** | | **53** |
| Ceres's growing backlog, with a minute of 14% loss | 1.37 | 1.005 | | |
| Two links | 1.065 | 1.058 | | 1.058 |
| Random spells | 1.23, 1.21, 1.21 | 1.29 | 1.20, 1.13, 1.12 | 1.17, 1.11, 1.10 |
| Their mean lag, minutes | 110, 106, 144 | 112 | 105, 93, 132 | 105, 94, 128 |
| Their longest standstill | 62, 40, 96 | 120 | 120, 40, 95 | **80, 54, 113** |
| Half the rate; 40% loss | 1.109; 1.107 | | | 1.100; 1.096 |
| Their mean lag | 68; 64 | | | **74**; 55 |

- **Ceres's late start** came from one rule. A report of more loss than a stripe's parity allows for ended every such stripe in flight. So one bad minute had 48 minutes of entries sent again, on a link that was 93% full.
  Those stripes are now only doubted, for as long as the report lasts. The real run took 2.3 times its limit, and the simulation 1.37, so this may not be its whole cause.
- **The same minute topped up every group in flight.** The forecast now takes the median of the last five minutes.
- **A group's own parity is no help to a sheaf.** In random spells a sheaf lacked 184,000 shards when the groups lacked 112,000. With lost data sent again, those are 106,000 and 89,000. It was not timed by itself.
- **Sheaves had slowed very lossy links.** Two drawn cases with a quarter of the stated rate took 1.20 and 1.19, over even their marked limits. Beyond a loss of two thirds, groups now keep their extras, and both take 1.16.
- **The 1.29** had no sheaf at all. An outage near the end marked a backlog of under a round trip as woven, though no lap had begun.

### What failed

| Attempt | Result |
|---|---|
| Repeats get 1/25 of the link, and not 1/14 | Standstills of 98 minutes in the policy's test, for at most 4 points |
| No repeats of the oldest small group | The first entry on a very slow link came 53 s over its limit |
| A narrow weave in silence, so that Mars's CPU starts sooner at 60x | No change in four seeds. Mars waits for the lap to reach the oldest group |
| A sheaf's members get a quarter of a silent lesser link, and not a sixteenth | A mute Mars with no room takes 4.9 times its floor in place of 20, but two links take 1.082 in place of 1.058. A blind sender can't tell the two apart, and a Mars with no room for a sheaf has little for the backlog |

### The policy is still larger

The rules for guarded lengths of outage and for an earlier leader's flights are gone, and repeats of late groups have one share in place of two spacings. `policy` with `order.go` and `weave.go` has 924 lines, against 982 at 09e19816.
But sheaves and lost data add 460. Portions and whole weaves must stay while a neighbour may run that release, or a backlog is too small for a sheaf.

### Beside 09e19816, and a restore

Three outposts ran as real processes, with 120,000 payments in a blackout, and then two links back, of which one flapped. Mars ran 09e19816 in one run, and the other two did in a second. Both verified.
A restore that cuts half of a sheaf's stream is tested only in the link simulation. Its pile stayed for ever at a replica that restarted meanwhile, and now goes after 16 days.

## A second review

Another model read the changes above, the inbox's order and the assembly, and ran single seeds of the link simulation. It ran no real processes, and found nothing that fails to arrive.

**Details for a mute Mars are slower than their floor explains.** The test's limit had gone from 1 hour to 4, and it left out Luna. Its 7 MB would fit in 83 minutes of 9% of the link.

| Minutes after the entries | Ceres's own | Earth-1's | Earth-2's | Luna's |
|---|---|---|---|---|
| Before relays carried them | 31 | Not in 300 | Not in 300 | Not in 300 |
| Now | 149 | 201 | 202 | Between 300 and 330 |

The first lap brought little in over an hour, and each later one takes 115 minutes. One small group of Luna's missed the second lap, and we did not trace why. The limit of an hour is back, as a known issue.
The test now also requires that the relays drop their files once Mars reports.

| Run again | Result |
|---|---|
| `TestFullFlap/narrow`, 24 cases | All are within their limits. The marked one takes 1.266 times its floor, so its mark is gone |
| `TestFullOutage/narrow`, 72 cases; `drawn/3` and `drawn/7`; the relay with 3 hours left and no plan | All pass |
| `TestFullParcels/100-million` | It passes, with all details in 67 minutes. But entries stand still for 24 minutes with details, against 9 without, which we did not trace |
| The erasure code with AVX2 turned off, and with `purego` | It passes, with the same fixed parity |

The reference cases of the first two, and the other three relay cases, were not run, so their marks may be out of date.

## Twenty seeds

A model ran the unchanged test at bab8b259, with 20 seeds for each target. docs/performance.md has the table. The cases without a sheaf agree with the small shards' build. **Those with one don't, and miss their targets on every seed.**

| Median, times the floor | Small shards, 2 to 5 seeds | The real build |
|---|---|---|
| Two links | 1.060 | 1.105 |
| With 200 million payments | 1.056 | 1.095 |
| A mute Mars | 1.064 | 1.107 |
| Random spells | 1.11 | 1.135, and two seeds over 1.20 |

It is no regression: 32a485ee, with real shards, gives the same 51.0 minutes for one seed with 200 million. The small build had been compared with the real one only on a steady link, which sends no sheaf.
A trace of that seed shows the sheaf solved at once, and its groups then given to the ledger over 125 s, at about 3 MB a second. That is 4.5 points, and a tenth of the bytes hid it.

The simulated leader steps once a second, where a real one steps as soon as more is waiting, so a real Mars may be quicker. We did not show that. Three changes to the simulation, one seed each and none kept, gained little or lost:

| | Two links | With 200 million | Mute |
|---|---|---|---|
| As it is | 1.101 | 1.089 | 1.105 |
| Commits take a third of the time | 1.100 | 1.083 | 1.105 |
| And a step may take 12 MiB in place of 4 | 1.098 | 1.081 | 1.103 |
| Three steps a second, with those quick commits | 1.107 | 1.111 | 1.153 |

At the 3 million entries a second that a real Mars takes in, a mute catch-up would still end with 2.3 minutes of that, which is 1.6 points.
Weather and the three minutes of loss were not run again. With small shards they took 1.17 (worst 1.38) and 1.07.

## What is left

- Random spells take 1.135, against a target of 1.10 and a perfect code's 1.02 to 1.05. Repeats of late groups take up to 7% of the link, and copies of live entries 3%. Both buy order, so this is a choice and no floor.
- A replaced sheaf still doubles a mute catch-up. Sheaves that are added and never replaced would mend that, but need about 20 piles.
- A link with a quarter of its stated rate takes 1.16, against a target of 1.12.
- A sheaf is usable only when it is whole, so at 60x Mars decodes and takes in the lesser link's half after the link has finished.
- A link of 250 kbit/s whose live entries take 82% of it stays overloaded, since its small groups need wide margins. That backlog takes 1.3 times its floor.

## On real processes, with a restore and an upgrade

A third model ran this once, on three outposts that 09e19816 had founded. With Mars dark and Ceres still on that release, Earth's 6 million payments made no sheaf. Ceres made one once it was upgraded, in the same blackout.
Mars came back to 12 million entries, of which Ceres lacked the last 3. While Mars held parity, its leader was killed, and Earth was restored from a backup that lacked those 3 million.
Earth then used their numbers again for 6 million more, in a second blackout with another sheaf, and its leader was killed in that catch-up. All three histories verified and were alike, and just the 3 million were lost.
