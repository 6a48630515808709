# Advices that follow what changed

A model wrote this entry.

## The problem

An advice listed every account that was ever paid, and had 0.7% of a link. With a million accounts on Mars a round took 40 minutes, so the last wages cleared 63 minutes after the
link's return. Rounds were spaced by all the accounts in the network, which at 20 million is 42 minutes. The receiver searched all its advised accounts whenever finality passed one advice.

## What was built

| Part | Before | Now |
|---|---|---|
| An advice lists | Every account ever paid | Those paid since the receiver's last reported `cleared_through` or `final_through` |
| The author keeps | A copy of every total | Rows for the accounts paid since its draft began. Others have their final credits, which are copied just before they change |
| Writing a round, with a million accounts paid | A pass over them all | 102 ms until they are confirmed, and then 39 µs for a thousand new ones (`BenchmarkARound`, on a busy machine) |
| A repeated total at the receiver | Rewrote the account | Changes nothing |
| Finality passes an advice | A pass over all advised accounts | Only that advice's accounts |

A draft starts from the final history, which is usually later than the base. It reads the entries between the two to learn who was paid, or lists every account if there are fewer of those.
The same rule serves when a restore lowers the base.

Each advice is cut differently, so a link keeps its place in a round by account. By index, accounts would fall between two chunks whenever an advice shrank.

## The link's share

These are from the link simulation at full size (`link.TestFullAdvices`), one seed each, with totals of four bytes. The catch-up takes 150.9 minutes with no advices.

| Accounts on Mars | Rounds | All have cleared after | Added to the catch-up |
|---|---|---|---|
| 9,000 | As before | 22:41 | 0.44%, where [the first design](advices.md#what-advices-cost) had 0.5% |
| 1,000,000 | One after another, at a sixth of the link, until Mars confirms (3e81786a) | 24:03 | 5.28% |
| 1,000,000 | At a seventh, and at most 2% in all once the link is known to be lit. Kept | 24:23 | 2.87% |

I expected the base alone to keep the cost under 3%. But Mars's word takes 47 minutes to come back, and the sender knows after 22 that the link is lit. From then on a repeat only brings news.
The price is that news: until Mars has confirmed, new credits to a million accounts are advised every 14 minutes, and a lost stripe waits as long.
Packing totals by the bit would save about 15% more, and is not built.

## On real processes

Each is one verified run of `bench conjunction --wages 1000000 --replicas 1`, with the whole network on three cores of a very busy machine. They show that it works, and are no measure of its speed.

| Other flags | `credits_s` | `restart_s` |
|---|---|---|
| `--payments 6000000 --random-memos 0.1 --rate 20` | 25.7 min | 37 |
| `--payments 2000000 --random-memos 0.3 --rate 10` | 25.4 min | 9.5 |
| `--payments 10000000 --rate 10` | 24.3 min | 5.8 |

The first run's restart showed a mistake. A replay writes every advice since the last snapshot again, and that work didn't count towards the next snapshot. Now it does, and a
million accounts are written once a minute in place of twice. The storage of accounts changed between those runs too, so the gain is not this change's alone.

## Restores

A closing can't end until every outpost holds the backlog. So in the simulator a base that a restore takes away comes back by finality, and not by an advice. What can go wrong is an old advice that
claims all accounts meanwhile. With the check of the base taken out, `TestAnAdviceWhoseBaseIsMissingClearsOnlyWhatItLists` fails, but no simulation does, since a closing ignores old advices anyway.
With the copying of final credits taken out, 3 of 6 random backlogs fail.

## After the sender was rewritten

These are of 6f016e0c, whose advices also have chains.

| `link.TestFullAdvices`, one seed | All have cleared after | The catch-up |
|---|---|---|
| No advices | | 155.3 min |
| 9,000 accounts | 22:37 | 151.3 min |
| 1,000,000 accounts | 24:18 | 155.2 min |

Advices can't make a catch-up faster, so one seed varies by about as much as the 3% that is being measured. The million costs 2.5% against the best of the three.

`bench conjunction --wages 1000000 --payments 160000000 --replicas 1` ran three times on 32 quiet cores, and each run verified.

| `credits_s` | `catchup_over_floor` | `wire_over_coded` | `credits_excess_p99_s` | `max_rss_bytes` |
|---|---|---|---|---|
| 24.6 min | 2.33 | 1.78 | 806 | 624 MiB |
| 26.1 min | 2.15 | 1.80 | 814 | 628 MiB |
| 24.4 min | 2.11 | 1.83 | 929 | 610 MiB |

Light takes 22 minutes and a round 2.3, so a chunk that must wait for the next round misses the 25. That would explain the second run, but I did not trace it.
The catch-up is far from its floor. By their shares of the link, advices explain under one of the 3.4 extra bytes a payment. No run without the wages was made beside these, so the rest is unexplained.
