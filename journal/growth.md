# Growth: 64 outposts, and 6 million accounts

## The links of 64 outposts

The network here has two Earth stations and 62 others, each linked to both at 2 Mbit/s, 1.3 s and 2% loss, with even
shares of 4,000 payments a second. `TestSixtyFourOutpostsLeaveTheirLinksRoom` counts the bytes on the busiest link. Before these changes
it gave 4.0% idle and 22.6% under load, close to the 3.8% and 24% that the second release showed on real machines.

Working out where those bytes went gave two causes.

| Bytes | On a link from Earth | Why |
|---|---|---|
| Reports | About 8 kB/s | Each of 64 reports lists 64 streams twice, in its sets and in its status, so it has 1.3 kB. All went every 10 s |
| The Earth station's own report | 1.7 kB/s | It also describes 63 inbound links, and went every 2 s |
| Watermarks | 1.2 kB/s | 64 in every stripe |
| Entries | About 35 kB/s | Pieces of 60 entries have no model, and both links carried every one: one as the quickest way, the other as the standby |

**Entries.** At 8 bytes or more each, 4,000 a second are 13% of a link before any parity. So no saving in headers could reach 12% while one link
carried them all. But a station has two equally quick links, and the tie always went to the first. Ties now go by stream, so each
link is the quickest for half. A short link also stops standing by once that would take over a 32nd of it, and then leaves out those watermarks too.
Both ends of a tie must order it alike, so the new order waits for format 3.

That has a price. When one of a station's two links goes dark under such a load, its finality stalls for 10.4 s, where the standby kept that to 3.5 s
(`TestALinkThatStoppedStandingByTakesOver`). Light loads, fast links and long links keep their standby. On a long link a loss costs
a round trip, so it still spends its spare room on second and third copies, and its share is several times higher.

**Reports.** We considered a compact report for format 3: no second list of counts, and only the one chained hash that each reader checks. By arithmetic it
halves the bytes, needs a second encoding beside the first, and is still square in the outposts. Sending them less often needs no new
format. Little depends on how fresh a third party's report is: repair reads the neighbour's own, and silence counts only after 5 minutes. So reports go up to
four times less often where they would pass 0.75% of the link, and not on standby paths. The bound of four keeps a relay's wait to 40 s. It would take a path of eight such
relays for an outpost to look silent. A restore needs several rounds of reports, so nothing is stretched while any outpost is recovering.

Together these gave 1.0% idle and 10.7% under load in the simulation, with the p99 wait for a stream at 3.8 s, against 4.2 s.

## The processors of 64 outposts

We expected the work for each stream in each step to matter. It didn't: applying commands is under a tenth of a replica's profile. Profiles of real processes showed these instead.

| Cost | Why | Now |
|---|---|---|
| Comparing hashes with peers: 44% of an Earth station's CPU after 10 s of load, and growing | A stored point of the history has the sums between all pairs of outposts, so with 64 they lie a million positions apart. Each peer's hash was checked every second, by replaying from the last one | The archive remembers where long replays ended, and peers take turns, 8 a second. It has left the profile |
| `bench` had not finished its figures after 75 s | It searched for a route 4,096 times for each of 5,000 samples | One search finds the way to every outpost, and the samples are spread over the cores. It takes a few seconds |
| A status worked out 4,096 light times | One for each pair | Only for a stream that is 5 minutes behind |
| Looking a payment up takes about 2.5 ms | Its estimate searches for some 250 routes, and decodes 63 statuses | Left as it is. It is the largest cost left, at 30% of a station's CPU under the benchmark's 20 look-ups a second |

## Six million accounts

`bench steady --outposts 2 --replicas 1 --accounts 6000000 --speed 1 --rate 100000 --batch 50` first gave a peak of 3.34 GB, which is 470 bytes an account
above the 512 MiB, and a gap of 1.3 s at the snapshot. A heap profile showed that a third of the live heap was left over from genesis.

| Live heap | Before, MB | After | Change |
|---|---|---|---|
| The table of accounts | 500 | 420 | Chunks of 1,024 in place of one slice, so there is no slack, and growing copies nothing |
| The two sets of rows that sum a step | 460 | 400 | Genesis in runs stays within the budget for dense rows |
| The list of a step's sums | 360 | 12 | Genesis was one step of 6 million, and the list kept its size |
| The openings | 300 | 0 | They are read from their file when they are needed |
| Names | 190 | 100 | Sixteen share a string |
| Final credits | 90 | 90 | |

A snapshot copied all accounts on the apply loop, and then its encoding was copied twice more on the way to the file. We weighed three ways to avoid the first copy, and built the last.

| Way | Verdict |
|---|---|
| Copy a chunk when it is first changed | One step touches nearly every chunk, even with 64 accounts in each, so the whole copy would only move to that step |
| Encode a chunk when it is first changed | The same, and slower |
| Keep the old value of each account that changes, until the encoder has passed it | It costs only what changes. The encoder takes the read lock for one chunk at a time |

The file is now written from the encoder's buffer, and handed to the disk a megabyte at a time.

We suspected the collector's limit, which had gone from 1.5 to 1.25 times the live heap. It is harmless: with the names packed, the heap has so few pointers that a
collection of 1.2 GB takes 5 to 13 ms, with pauses mostly under a millisecond. It stays.

What remained was putting a step's sums into the accounts. With 60,000 accounts a full step takes 3 ms, since its entries share accounts that are in the cache. With 6 million
it took 750 ms (`BenchmarkStep` in `ledger/money`, with even traffic, on a busy host). The leader chooses each step's limit, so it now lowers that as the accounts grow, to a sixteenth from 4 million. That needs no new format.
