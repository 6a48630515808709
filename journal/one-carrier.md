# One carrier for repair

A model wrote this. Times are mission minutes, from simulations, one run each.

## The problem

The sender had four kinds of copy, in stripes and in groups, and one type with 116 methods. On a link that flapped in step with the round trip, the same top-ups fell into the dark each time, and finality stood still for 167 minutes.

## Flapping, in the counting model

`policy/model_test.go` counts the shards of a full conjunction, with the real policy. Three rules were tried in it. The two that lost were a few lines of that test each, and were not committed.

- **Hope** counts on every shard that is not known to have left in the dark.
- **Spread** weaves for one cycle, and counts on the share of the time that was lit. It was told the true cycle.
- **Rhythm** expects the last cycle to repeat. It sends the oldest groups while it expects light, and the newest while it expects darkness, so a wrong forecast wastes nothing.

| Lit and dark | Hope | Spread | Rhythm |
|---|---|---|---|
| 4 and 2 | 1.17, 147 | 1.25, 48 | 1.04, 32 |
| 15 and 7 | 1.12, 60 | 1.16, 81 | 1.01, 59 |
| 4 and 2, one way | 1.17, 98 | 1.22, 55 | 1.05, 55 |
| 7 and 4, one way | 1.19, 100 | 1.25, 223 | 1.03, 68 |
| 30 and 14, one way | 1.09, 110 | 1.11, 177 | 1.01, 110 |
| 7 and 4, one way, each drawn within 70% | 1.21, 130 | 1.27, 70 | 1.23, 105 |

Each cell is times the floor, and the longest standstill. Spread was not tuned, and we did not find where its time goes. A group has only ten runs, so its share of the light is probably uneven. Finer runs would
read the whole group for each. Rhythm was chosen. With no rhythm it is Hope, and there Spread often keeps finality moving better.

**What no sender can do.** An outage of one direction is known 44 minutes late, and a rhythm only once the second outage has begun. Until then nothing tells the link from a steady one. After that, the model's standstills stay
within a cycle and 10 minutes.

## The link simulation

At an eighth of the rate, load and backlog, where margins cost more than at full size. The second column is from several stages of this work, and not all from its end.

| Case | Before: times the floor, standstill, live p99 | After |
|---|---|---|
| 4 and 2 | 1.19, 55, 4 | 1.15, 28, 4 |
| 7 and 4, one way | 1.20, 100, 114 | 1.12, 53, 9 |
| 30 and 14, one way | 1.13, 108, 146 | 1.08, 107, 58 |
| Steady | 1.08 | 1.10 |
| Half the rate; 40% loss | 1.17, 91; 1.14, 91 | 1.18, 58; 1.16, 36 |
| The return path comes back 90 minutes late | 1.13 | 1.19 |

At full size the steady catch-up took 150.5 minutes before and 150.4 after, or 1.055 times its floor. On paper, framing takes 2.6% of the link, margins 1%, and live entries beyond their coded bytes 0.8%. That is 1.04 before any copy.

On real processes, one run of the small benchmark at 7 and 4 verified, on three cores of a busy host. It took 1.43 times its floor, where the third release took 1.90 to 2.09, and live p99 was 18 minutes.

## What went wrong on the way

| Attempt | Result |
|---|---|
| Guess a rhythm from one cycle, and only reorder by it | A start-up silence and a blackout passed for one. Two links took 1.75 times their floor. A second outage must now begin on time |
| Call an outage overdue by the opposite link's news | A one-way rhythm was dropped in every cycle: 1.31, against 1.12 |
| Halve the margin of every copy of live entries | At half the rate some fell short twice: 1.69, against 1.20. The last copy now has a whole margin |
| Repeat the groups of every 10 s through a silence | They took a third of a thin link. They now join |
| Copy live entries whenever they are under 3% of the link | On a tiny link their margins took over a tenth. Margins now count |
| Weave a small backlog whole only from its second lap | 1.24 at 60 million payments, against 1.09 |
| Give extras to the least endurance alone | Best on an irregular link (1.15 against 1.29), but 30 s of darkness at a steady link's end cost 7 minutes against 4.7. Each rule now has its case |
| Let the second link skip a sliding window of the oldest groups | Some groups were left by each link to the other. The head is now fixed while the link is silent |

Two small rules were added for tests that failed by a minute or less: the oldest group is repeated while it lacks little, and a lap's second half goes newest first. The second may only move the bad phases of two links.

## Traffic that outruns a link

Live entries get no stripes once they would not fit their lane beside a backlog. We did not keep stripes for the entries that touch the far end's accounts. A piece is a run of entries with a chained hash, so each of those would be a piece,
and a gap in the far end's report, which lists 128. Advices already carry those credits.

## Afterwards

This sender was slower than the one before on two links and on small backlogs, and took darkness for a slow link. [The next entry](two-links.md) has the causes, the fixes and what is still open.
