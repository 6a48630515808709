# Keeping every shard that arrives

A backlog stripe that was one shard short was worth nothing. So the sender had to guess the rate, the loss and the outages in advance, and it had
nine ways to repair and a prober ([learning](learning.md), [outages](outages.md)). On real processes it still stalled for good at a sixteenth of
the stated rate, and idled for half an hour at 40% loss. Now the receiver keeps shards, and [the guesses](../docs/formats/links.md#what-a-sender-does) only set the order.

## Stripes against groups

The design with stripes is the parent of b6be259. Figures are mission minutes from the link simulation, one run each:
`go test -tags long -timeout 2h -v -run FullTrouble ./internal/link`. The floor allows for the true rate, loss and darkness, IP headers and live entries.

| The true link | Full size: floor | Groups | In order at three quarters | 60 million: floor | Stripes | Groups |
|---|---|---|---|---|---|---|
| As stated | 159.9 | 170.1 | 69% | 39.1 | not comparable | 41.8 |
| Both links | 90.7 | 98.5 | 32% | | | |
| Half the rate | 299.7 | 347.6 | 56% | 56.4 | 89.2 | 70.3 |
| A twentieth | | not run | | | Not done in 613 | Did not finish running |
| A tenth for 30 minutes | 187.1 | 201.9 | 63% | 66.3 | 109.2 | 91.7 |
| 40% loss | 248.2 | 272.1 | 70% | 50.0 | 107.4 | 58.4 |
| Lit for 4 minutes, dark for 2 | 228.4 | 275.1 | 0% | 47.1 | 66.9 | 67.0 |
| The same, one way | 228.4 | 269.8 | 50% | 47.1 | 90.4 | 67.0 |
| The return path is dark for 90 minutes | 159.9 | 174.5 | 68% | | | |

These runs were made as the design settled, at 4.8 bytes an entry, and before [the cures below](#what-a-troubled-link-was-spent-on). Those with stripes also waited for Ceres's newest entries, which takes 46 minutes.
At full size stripes had taken 169.8 minutes as stated, 95.5 with both links, 355.2 at half the rate and 269.7 when flapping, or 287.4 one way. So groups are level on a good link and far better on a lossy one.
Wire over coded rose from 1.105 to 1.113, and without tests the links grew from 6,700 lines to 7,800.

## Choices

| Choice | Why, and what else was weighed |
|---|---|
| A datagram names its stream and cell, with a hash of 4 bytes | With only a hash of 8, the receiver can't tell that a group is committed, or which comes first. It would need a list of finished names. The name costs 0.4% |
| The pace never falls | Any slowing is undone a round trip late, which held a healthy link back for 98 minutes. The price is that a slow link drops live datagrams too, so they need parity by the share that arrives |
| A steep rise in loss is counted on only after a round trip | Not measured alone. On paper, following a dip to a tenth at once sends each group ten times over for 30 minutes, after the dip has ended |
| A group of which nothing is thought to have arrived starts from its data again | Always-fresh shards made every lap after the first all parity. A run of 512 takes 7 ms and a reading of the whole group, or about a third of a core at 60x. The price falls on a lossy link with no return path, whose laps then overlap |
| Runs are woven a shard at a time, in a shuffled round | A fixed round can fall in step with a full queue. A random pick made an outage's toll uneven, and a 30 s outage cost 6.3 minutes in place of 0.8 |
| Followers rebuild a group only if the leader passes it over | Rebuilding takes 27 ms for 5 MB on a busy host, and nearly all of it would be thrown away |
| Two links take alternate groups | [The comparison](catch-up.md#two-links-again) |

## Extra shards

A sender can't know of an outage at the end of its backlog for 22 or 44 minutes, so it adds shards blindly. On the narrow channel of [outages](outages.md), in minutes lost:

| Extras go to | 30 s, at the very end | 2 minutes one way, 4 minutes before it |
|---|---|---|
| Covers, as before | 2.2 | 5.3 |
| The group with the least to spare, a tenth at a time | 7.8 | 14.2 |
| Each group in turn, as much as one outage could have taken of it, newest entries first | 0.8 | 16.0 |
| **The same, the last sent first** | **0.8** | **8.4** |

The last groups of a backlog are woven with few others, so an outage takes more of each. And the last to be sent are often top-ups of the oldest.

Guarding against an outage costs its length once for each weave that leaves in a round trip, so a wider weave is cheaper. With 24 groups in place of 16, and a backlog woven whole while the link is silent,
those two cases cost 3.5 and 3.7 minutes, and 30 s with both leaders dying 5.7. With the full backlog every 30 s outage in `TestFullOutage` then costs under 5 minutes on the narrow channel.
A third guard, of 310 s, brought outages of 5 minutes from up to 28 minutes to under 20. Two cases still miss that test's limits:

- **2 minutes one way, 30 minutes before the end, cost 12.5 minutes.** The shorter guard goes first, and the longer reaches so far back only after 12. A report would take 16.
- **30 s at the same moment cost 5.7 minutes on the reference link at 60x.** There the weave narrows at the end, so that Mars can take the groups in, and a round trip holds about ten weaves.
  At real speed it doesn't narrow. Covers were cheaper, since one of them could repair any stripe. That needs parity across groups, which was not built.

## What went wrong on the way

- **Spare copies kept groups from forming.** In a silence, entries with a recent copy in flight were left out of groups, and so got another copy. That took 8.6% of the link.
- **Small groups never joined.** Each lap of a small backlog left shards of them in flight. They now join at the start of a lap.
- **Joining changed the order.** A small group went first in one lap, and last in the next as part of a large one, so it waited two laps. Later laps now keep one order.
- **A wrong floor.** With 60 million payments both designs took 46 minutes for a floor of 39. Ceres's newest entries need 46 minutes of light to reach Mars by Earth.
- **A slow link takes more from a burst than its average loss.** Stripes that were sized by the average failed again and again. A stripe that is sent again now expects half as much to arrive.
  When that lasted beyond the retransmission, a link that was dark half the time filled itself with parity and never caught up.
- **Dropping the repeats of stripes while groups wait** was meant to leave more for extras. It gained nothing, and the last few entries of a backlog then waited a round trip on a slow link.
- **Live stripes took 12% of a slow link** once it counted as idle while it sent extras.

## Stripes on a slow link, during an upgrade

Until every outpost reads format 3 a backlog goes as stripes, and nothing learns the rate. The test of that has a link at a fifth of its rate, one outage,
and a limit of 30 minutes. It came to take 33, and its limit was raised. That hid a real loss, since the design with probes took 16 to 18 minutes. The limit is back.
Minutes over six seeds:

| Change, to a stripe that follows a failed one | Minutes |
|---|---|
| None | 30 to 37 |
| Stay wary while any stripe is in flight | 27 to 35 |
| Accept a risk of 1% or 5% | 30 to 39 |
| Expect a third as much to arrive, in place of half | 33 to 38 |
| Halve the measured share, if that is lower than the expected one | 27 to 34 |
| Win back 2% for each stripe that arrives, in place of 10%, and stay wary while any is in flight | 31 to 35 |
| Three times as long, as every other stripe is too | 36 to 42 |
| Halve the measured share, win back 2%, and three times as long | 20 to 24 |
| The same, and send again at once what has too little parity for the measured loss | 18 to 19 |
| The same, expecting 0.85 or 0.75 as much in place of half | 20 to 24, 17 to 21 |
| **The same, with 0.6** | **17 to 18** |

Winning back quickly made the next stripes fail again, and short stripes spent half of the link on their margin. Neither fix shows alone.

## What a troubled link was spent on

Groups alone left several rows far from their floors. A trace of each lane's share, every two minutes, showed that the groups were seldom at fault.
Figures are times the floor in the link simulation, one run each, with 60 million payments unless they say otherwise.

| Cause | Cure | Before and after |
|---|---|---|
| While extras were sent the link counted as having room, so all live entries in flight were repeated every 3 minutes, ahead of the extras. That took 45% of a link at half its rate, and 80% in a dip | A link that extras fill gives live entries one spare copy | Half: 1.29 to 1.22, with the next |
| A lap wove 16 groups at a time. Those cut by the link's return took a whole weave again, and a flap took all of some small groups | A backlog that will have left before any news comes is woven whole, so every group gets the same share of any stretch of time | Steady: 1.15 to 1.07. Flap: 1.43 to 1.14, and one way 1.62 to 1.14 |
| Lost live entries were counted on until a report showed them missing. They then joined large groups at the end of the order, which counted on the forecast's optimism | A stripe with too little parity for the loss now known is sent again at once. The newest groups are urgent, and count on the reported loss | Live p99 at 40% loss, at full size: 90 minutes to 25 |
| Urgent groups that were sent ten times over in a dip looked well supplied after it, and got no extras | Shards that left for a link over twice as bad are discounted | Dip: 1.37 at first, 1.57 with urgent groups, then 1.16 |
| A starved link sent no stripes, so gaps smaller than a group waited for the whole backlog | They go in batches, three times in a light time | Live p99 at a twentieth: 13 hours to 51 minutes, with the next |
| The pacer put live shards at the head of each burst, and a full queue admits just the head. So live parity, sized for 95% loss, all arrived and took 40% of the link | A live shard keeps its place within a burst | A twentieth: 2.22 to 1.23 |
| Each outage reset the loss to the file's 2%, so the forecast never followed a slow link that flapped. Such a link never counted as starved either, and live stripes took up to 65% of it | The sender remembers loss for 2 hours, and starvation goes by the size of the backlog | 15 of 160 random links missed their limit, and then none |
| The meter of loss kept what it had seen before a change, and took 20 minutes to go from 71% to 89% | Its memory grows only with the age of the change | The worst live entry at 90% loss, with a round trip of 16 minutes: 29 minutes to 20 |
| A link that flaps one way is known to a light time later, by when it no longer counted as shaken | It stays shaken for that much longer | No gain by itself was measured |
| Finding what one outage could take of a group compared every pair of its flights, for each run of shards | It looks only at those within the outage | A test of 99 s took 16 |

Three more came from other seeds and from real processes:

- **A burst made a group look safe.** A group that had left all at once counted as well supplied, and got no extras. Spare shards are now measured after the worst 130 s are taken away. Over eight seeds of one-way flap that
  gave 1.12 to 1.27 in place of 1.13 to 1.63, and half the rate went from 1.10–1.20 to 1.16–1.22. With 310 s, half the rate took up to 1.27. The test's own seed still takes 1.40, and real processes 1.5 to 1.6.
  In those the last few hundred thousand entries waited for a report, and at 7 minutes lit and 4 dark a still smaller remainder waited half an hour. We did not find why.
- **Announcements and advices starved a narrow slow link.** The simulation's rows have no advices. On real processes at a twentieth of 250 kbit/s, groups got a tenth of what arrived for 13 hours. A starved link
  now spaces out its live stripes, which gave groups a third in the first two and a half hours. That may have a price: two of five dips then took 1.7 times the floor, where four before had taken 1.18 to 1.25. We kept it, since a tenth is less than the live entries need. Advices are still budgeted by the stated rate, and that is the next thing to change.
- **A pass's oldest entries waited for the weave and for urgent groups.** Over 30 days of passes, p99 finality beyond the ideal was 296 s. A weave of a twelfth of the backlog gave 239, and not treating what waited
  through a gap as urgent gave 181.

A whole weave has a price: all its groups reach the far end together. That is seconds at real speed, but 7 mission minutes for 60 million payments at 60x.
A narrow weave pays about half of that anyway, since the oldest group comes at a random point of the lap, and loses 3 minutes more to the cut weave.
So at 60x only a light time's worth is woven whole, and at real speed a round trip's.

## Order on a flapping link

At 4 minutes lit and 2 dark, nothing was in order at three quarters of the catch-up. A top-up leaves 22 minutes after the outage that it makes up for has
ended, which is just as a later one begins. So the same few groups fell into the dark until the backlog was over. Other rhythms do the same at other light times.

A top-up that is *echoed* is sent again an outage later. At full size, times the floor and the share in order, one run each:

| Echo | Both ways | One way |
|---|---|---|
| Never | 1.18, 0% | 1.16, 47% |
| From the second attempt | 1.21, 55% | 1.25, 41% |
| From the third | 1.16 to 1.21, 35 to 50% | 1.23 to 1.33, 34 to 55% |
| **From the third, or the fourth if the link goes dark alone** | **1.16 to 1.19, 41%** | **1.20 to 1.22, 36 to 48%** |

So the target of half is missed. The second attempt would meet it at this rhythm, but only because its top-ups are all lost. At one where they aren't, it wastes a ninth of the link.
Making a late group proof against one outage, in place of the echo, gained nothing: two top-ups a period apart pass for that, and both are lost.
Echoing every urgent group doubled the end of each backlog. Giving live entries just one spare copy in a short silence raised their p99 from 6 minutes to 23 or 45, and we did not find why.

## What no sender could avoid

- **An outage just after the floor.** The floor has no framing or margin. If the link goes dark as it ends, any real sender pays for the whole outage. Lit for 60 minutes and dark for 30, the full backlog
  needs 118 lit minutes by the floor and 124 with framing, so the least is 1.21 times the floor. We take 1.33. For the same reason one random link in 200, seed 489, misses
  `TestAnyLinkDeliversNearItsFloor`: it lacked 54 shards of 22,000 when an outage of 46 minutes began, 6 minutes after the floor.
- **A twentieth of the rate.** Of 515 shards a minute, the floor leaves 452 for the backlog and we deliver 392. On paper the difference is framing, announcements and margins at 10 to 13 each, and 25 for the margins
  of live entries' small groups. That is 1.15 times the floor. Until reports get through, an hour in, the small groups and their repeats take more, and the whole comes to 1.25. This is no bound, only what was left.

## A plan that states too low a rate

Only sending faster can show that a link carries more than its plan says. But if the plan is right, the file's rate may lose 90% of the live lane for a round trip.
So the sender tries a quarter more, and only once a backlog would outlast a round trip, which is the most that obeying can then cost. A tenth more would be cheaper, but
the meter of loss can't surely tell that from 2% within a short pass. With a plan that states an eighth of the true rate, a backlog of 25 minutes takes 46, where
obeying would take over 200. If the plan is right, the trial costs under a tenth, even at 50 kbit/s.

## One-way rings at real speed

The simulator gives a lopsided network a minute and ten light times of its longest link to converge. A report has to go round the ring, so we tried five laps, but no seed has needed that:
the slowest of some 400 took 91% of the shorter limit, on a ring of 16.
Earlier, two of 300 fresh seeds missed both limits, and both waited on a timer of a minute that was meant for long links. A dead link was believed lit because its opposite was, and a link that was lit in
a planned gap took a minute to notice and five to report it. Both now go by the link's own timers, and the news is passed on at once.

One seed hardly advanced at all. Its long link had a short opposite that was dark, so the silence reached past the present, and no shard counted once it had left. During the first lap the
ordinary rule then found a group of 7 shards short for ever: it sent 8,000 in two seconds, and the policy's time grows with the square of the flights. While the present is in doubt, only laps now send.

## Calls

A follower's datagrams had to say nothing of the link, or a leader that alone is cut off would look lit. So calls have their own lane and session. The far end counts a
peer's calls and not time, so that an outage misses nobody. A replica disregards a verdict on a time when it was not calling. Otherwise every restart would raise
an alarm one round trip later.
