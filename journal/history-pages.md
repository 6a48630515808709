# Pages of the history

A model did this work and wrote it up.

`history` and `verify` cost a replica about 450 ns for each entry, against a floor of 60. A profile put half of that in decoding blocks. Each page starts a merge of its own,
and a merge reads up to 16 blocks ahead in every stream, as suits a catch-up. A page holds 16 blocks in all, so most of what it decoded was thrown away.

| Option | Outcome |
|---|---|
| Keep each reader's merge between its pages | Rejected by reasoning: up to 14 MB for each reader, and `verify` asks for several pages at once |
| Larger pages | Rejected by reasoning: a page is already 3 MB |
| **Read ahead only to the stored point after the page's end** | Chosen. That point has a count for each stream, and costs one small read |

The page's buffer is now made at its full size too, and its first blocks are decoded in packed form. Those two were not timed by themselves.

With 10 million entries on a busy host, a replica's CPU for each entry went from about 600 ns to 150. A third of what is left is copying the page into the answer and the socket.

## A busy account's past balance

The last option below was [built later](books.md#a-past-balance), with a change. Until then a query went forward from the last stored set of all balances. Those are 2 million entries apart, and 640 million with 20 million accounts, so a busy account decodes nearly every block between.

| Option, by reasoning | Outcome |
|---|---|
| Sums for every span of every stream, as for a backlog | One more decoding pass on every replica, which a catch-up can't afford |
| Sums in the runs' account tables | Changes files that every replica of every release must make alike |
| Remember what a query has summed | The first query is as slow as before |
| With each stored point, the balances of the accounts in the last sixty-fourth of its entries | The best so far. A query walks an account's entries backwards until a point has it, which takes about 64 of them however busy it is. About 0.2 bytes a payment |

On a quiet machine of 32 cores the gain in wall time is smaller, since spare cores had hidden the waste: [1.8 times for `history`, and 1.3 for `verify`](costs-of-format-5.md). The aim was twice.

## Several pages at once

`history` waited for one page at a time, and a replica merges a page on one core. The Go client now asks for three more full pages ahead, and keeps its buffer between pages. The checker prefetches accounts with hints, which took 12% off its thread.

| Seconds for 15 million entries, in turns on a quiet machine | 6cd1a65 | 314bd240 | Ratio |
|---|---|---|---|
| `history` | 4.35, 4.49, 4.21 | 1.26, 1.18, 1.20 | 3.6 |
| `verify` of five outposts | 2.58, 2.61, 2.61 | 1.98, 1.92, 2.01 | **1.3** |

`verify` already fetched in parallel. It is held by the checker's one thread for each history, which took 82 ns an entry on the busy host, or 1.2 s. The floor is the history's SHA-256, at 37 ns.
