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

## On separate machines

[Performance](earlier-figures.md#growth) has the figures. The links' shares came out as simulated, and finality is far within its target.

`bench` first stalled while funding the accounts of a running network. It went through them in order, 512 at a time, which leaves 512 connections open to each of 64 outposts.
It now makes as many calls to an outpost as the load does, and held under 5,000 files.

Acknowledgements miss their 20 ms with 64 outposts. A machine with 13 replicas on 4 cores had no idle time, when we looked during the second release's run. We guessed that the benchmark's own
probes were to blame, as they made twice as many calls as the load. Spacing them out took the median from 29 ms to 20, but the p99 only from 181 to 164. At 62 payments a second an outpost gathers nothing: each
payment is a command with three fsyncs. On one host such an outpost applied about 92 commands a second, so steps are a third of them, though at speed 1 its links send only once a second. Spacing
steps by mission time is the next thing to try. The other is a test bed with more cores, since even 16 outposts had a median of 10 ms on this one.

Two earlier findings were checked on real processes.

- One run of `steady` on the reference network at 60x had shown Ceres's p99 at 22 s beyond the floor, against 11 s for the second release. Two more gave 10.4 and 10.6 s, and the second release 11.1 s between them. We found
  no regression. A third run gave 25 s at Ceres and 351 s on Earth. Its replicas had started over a mission hour after `init`, and the load 18 wall seconds later, before Ceres could have [set its clock from a peer](../docs/architecture.md#clocks).
  The two good runs waited 25 s longer. That may explain the first run too.
- With 90% of 1,500, 4,000 and 8,000 payments a second at one of three outposts, 1.3 s apart, the others' p99 is 2.1, 1.3 and 2.1 s beyond the floor. The second release had 4.8, 3.2 and 7.0 s.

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
| Keep the old value of each account that changes, until the encoder has passed it | It costs only what changes. The encoder takes the read lock for a moment at a time |

The file is now written from the encoder's buffer, and handed to the disk a megabyte at a time.

We suspected the collector's limit, which had gone from 1.5 to 1.25 times the live heap, and has since gone [a little lower](byte-bounds.md). It is enough: with the names packed, the heap has so few pointers that a
collection of 1.2 GB takes 5 to 13 ms, with pauses mostly under a millisecond.

What remained was putting a step's sums into the accounts. With 60,000 accounts a full step takes 3 ms, since its entries share accounts that are in the cache. With 6 million
it took 750 ms (`BenchmarkStep` in `ledger/money`, with even traffic, on a busy host). The leader chooses each step's limit, so it now lowers that as the accounts grow, to a sixteenth. That needs no new format.

| The same run, on a quiet machine of 8 cores | Peak, GB | `ack_p99_ms` | `longest_gap_ms` |
|---|---|---|---|
| With all of the above | 1.70 | 40 | 193 |
| And a step's accounts fetched ahead of their use | 1.65 | 20 | 111 |
| And a snapshot's old values in one log, where each chunk had two growing slices; the collector's limit set every 100 ms, where it was every second | 1.60, 1.58, 1.57 | 13, 13, 14 | 63, 53, 51 |

Timers inside the replica placed the second row's stalls in the steps that ran beside a snapshot. The third row's two changes were not measured apart.
Its encoder also takes 16 chunks for each turn at the lock. With one, it had needed 24 s in a catch-up, since each turn waited for a step.

Two more trials with `BenchmarkStep`:

- Huge pages for the table, in slabs of 32 MB, took a step of 6 million accounts from 396 to 445 ms to 311 to 326. That was not worth unsafe code and a file for each system.
- Fetching accounts ahead, with hashing while they are at hand, halves a step at 6 million. At 60,000 it took 5.5 to 6.9 ms against 3.8 to 4.3, because an account that is both pended and settled is
  hashed twice. So a step does it only for a large table.

### Six hundred thousand

At first the limit fell only from 262,144 accounts. `bench conjunction --replicas 1 --accounts 600000 --payments 30000000`, with everything on 8 saturated cores, then peaked at 544 and 549 MB, which is over
512 MiB. Starting from 65,536 accounts makes those steps a quarter as long. One run then peaked at 475 MB, and its longest gap was 139 ms against 319. Its catch-up took 5,743 s against 5,555, at twice the floor on that machine.

### What is left

A catch-up still passes 100 ms now and then. With five outposts of one replica and the load on 8 cores, at 20x and with 10 million payments, three commands at Earth and Mars took 106 to 144 ms. One of them started an
advice from the final credits, which goes through every account on the apply loop. The peak was 1.73 GB. At 60x, and before the last row above, that machine could not keep up at all: 791 commands took over 100 ms, and acknowledgements
queued for 40 s. A restart at full backlog took 27 s, of which 5 s was reading the snapshot. Most of the rest should be replay, since snapshots are rarer with more accounts.
