# What was too small for a group started again from nothing, for ever

**Found by** testers (models), three ways:

| Script | What showed |
|---|---|
| `stripe-outlasts-pass` | 330 kB never crossed in passes of 300 kB each |
| `slow-link-never-repairs-gap` | 240 kB never crossed a link of 100 Mbit/s that really carried 1 |
| `long-memos-never-cross` | 14 MB with long Chinese memos never crossed a link at a twentieth of its rate |

A catch-up on a narrow link at a twentieth also had nothing in order for 2.5 hours, since its oldest entries were such a remainder.

**Cause.** A group was four aligned blocks or more. The rest went as stripes, which are worth nothing unless they arrive whole, and
always took a whole piece. Four blocks of long memos were too large for a group, so all of them went as stripes too.

**Fix.** Entries get stripes for one round trip from when the outpost first holds them. After that they go as groups, however few they are. Format 4 has partial groups
for that, which name a run within a block. A cell that is too large is halved down to a block in any format, and further in format 4. The rule goes by age and not by counted
failures, because a stripe that a gap or an outage cuts short is never judged, and a new leader knows of no failures.

Four things came out on the way:

- **A burst gets only a queue's worth through a slow link.** With groups alone the 240 kB gained 32 shards in each round trip, and was little over half done after 80 s. Once a group gets under half of what it was sent,
  a short link spreads its backlog over a round trip. That took 26 s.
- **Long runs of losses were all taken for outages,** so that link showed 12% loss where it had 99%. Three in a row that outweigh what came between them now count.
- **A partial group at a stream's end got a new name with each new entry,** whenever it was cut afresh. The one with the oldest entries now keeps its cell, and the cursor passes it to the next leader.
- **Live stripes' parity took two thirds of a slow short link.** In one seed of the property test a backlog of 20 minutes took 3 hours 21. They are now spaced out while a backlog waits, and it takes 23 minutes.

**What failed.** At first a short link took up to 4 s longer to recover from an outage. The receiver handled shards only at its tick, and held a whole group back for an earlier one that
its sender had just given up. Groups of one block now wait for neither. Counting only the runs that jumped the queue towards the urgent half of a weave was meant to help live entries
on a very slow link. Over eight seeds it gained nothing, and was taken out.

**Tests.** `TestABacklogCrossesInPassesThatAreShorterThanItsStripe`, `TestASmallGapClosesOnAShortLinkThatCarriesAHundredthOfItsRate`,
`TestAShortLinkThatCarriesAFiftiethOfItsRateShowsIt`, `TestLongMemosCrossALinkThatCarriesATwentiethOfItsRate` and `TestACatchUpGetsGoingOnAVerySlowLink`.
`TestTheOldestEntryCrossesAnyLinkThatCarriesDatagrams` draws the rate, loss, passes, memos, datagram size, plan and leaders from a seed. It runs 12, and 300 passed.

**Cost.** Until every outpost reads format 4, remainders still go as stripes. Figures are from the link simulation:

| Case | Before | After |
|---|---|---|
| A twentieth of 250 kbit/s, eight seeds: the first entry in order | 150 to 151 minutes | 58 to 69 |
| The same: live p99 | 46 to 52 minutes | 46 to 47 in five seeds, and 89 to 92 in three |
| Two links, 60 million payments, one run | 1.18 times the floor | 1.23 |
| One healthy link, the same | 1.061 | 1.061 |
| Half the rate, the same | 1.13, and a live p99 of 17 minutes | 1.19, and 24 |
| 40% loss, the same | 1.14, and 13 minutes | 1.15, and 17 |
| Lit for 4 minutes and dark for 2, one way, the same | 1.25 | 1.14 |
| The 24 narrow cases of `TestFullFlap` | 1.07 to 1.34, with two over their limit | 1.07 to 1.34, with the same two |

[The live p99](live-entries-wait-two-round-trips.md) was mended later, and so in part were [two narrow links](two-narrow-links.md).

**Why stripes stay.** The aim was one carrier. Groups now carry everything that must not start again from nothing, but stripes have four uses that groups can't take:

| Use | Why |
|---|---|
| Live entries, watermarks, reports, and chunks of plans and advices | A group is one stream's run of entries, named by its place. Every release reads the rest only from stripes |
| What is under four blocks, while any outpost runs the third release | That release reads no partial group, and finality would stop at the first such gap |
| A whole backlog, until every outpost is known to read format 3 | The second release reads no group. A new network, or one with an outpost that was never heard, is in that state too. `wary`, and the order from opposite ends, serve this |
| Second and spare copies of live entries, and first repairs | One stripe holds the newest entries of all streams. As groups they would be one for each stream every few seconds, each a file at every replica and a line in every report. A light time of those is more than the 1,024 that a receiver keeps |

No code for stripes is unreachable, so none was deleted. The second and third uses can go once no supported release is older than format 4.
