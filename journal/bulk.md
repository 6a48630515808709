# Accounts, tokens and payments in bulk

A model wrote this entry, the code and the tests. Timings are from a machine of 32 cores that ran nothing else, in three rounds, unless they say otherwise. Its host took CPU from it in the second round.

## Opening accounts

One call for each account opened 36,000 a second. The ledger already took batches of any kind of request, so `OpenAccounts` needed no new format.
Two costs for each row went: a line in every replica's log, and a flush and a read of the stream to learn a number that the request had named. They were not timed apart.

| A row's key | Verdict |
|---|---|
| Random, as for one opening | A repeat would call every row `account_exists`, and could not tell its own rows from a stranger's |
| A hash of the row | An edited balance would look like a stranger's account too |
| The account's number | Chosen. A repeat replays, and an edit is named as one |

A sheet must name its numbers. With numbers left to the outpost, nothing would tell an edited row from a new one, and its balance would come in twice. The API allows it, since its callers keep keys.

`scripts/time-sheets.sh` opened a million scattered accounts on three replicas in 3.40, 3.65 and 3.51 s, reading included. That is 285,000 a second, where the target is 300,000. The whole sheet is read before any row is sent.

## Tokens

The table had room for a million tokens, in memory and again in each snapshot.

| Option | Verdict |
|---|---|
| One record for a series, with ids derived from accounts | Tokens that are issued one by one, used links and revocations would still fill memory. Not built |
| The store of keys | Its records are 17 bytes, never change, and can't be listed in order. Not built |
| Only unrevoked records on disk | No call would read the disk, but 20 million sign-ins leave 20 million marks in memory. Not built |
| Sorted files under a memtable of 1 MiB | Chosen. An outpost with under 25,000 tokens has no file |

Each replica writes and merges its files in its own time, so the digest covers the changes, and no longer a count. A record that expired before the floor is passed over at once, and removed by a merge that reaches the oldest file.
A replica that can't read a record applies nothing more, and answers no read.

A repeat must not bring a revoked token back, so every new id is looked for. Random ids would cost a read of each file for each token, on the apply loop. So a batch's ids share their first 20 bits, and lie together.
Consecutive ids were rejected: a tally of revocations is a sum of ids, and 1 + 4 is 2 + 3.

With 20 million tokens, `BenchmarkLookUpAmong20Million` ran once. It had 36 bytes of disk and 0.14 of memory for each, in four files. Issuing took 1.8 µs with its merges, and a look-up outside the cache 30 µs.
A follower pays that on its apply loop for a token that it hasn't seen lately. It has not been timed with files that the system hasn't cached.
`token issue --file` gave a million tokens in 7.0, 6.4 and 6.0 s.

## Random keys with age

The filters had a fixed 32 MiB, and need 1.8 bytes a key. They now also get a twelfth of `memory` beyond 512 MiB, which is what the other bounds leave. With 4 GiB that holds the whole filters of 195 million keys.
`BenchmarkRandomKeysWith4GiB` took 725 ns a key over 40 million, and 753 in their last tenth. The run of 200 million was given too little time, so that the cost stays flat is not shown yet.

## Batches

The decode loop now searches the next command's keys. That result holds until a memtable is frozen, and the apply loop otherwise searches again.

| `bench capacity --outposts 1 --payments 15000000`, million a second | 858b617 | Now | Ratio of medians |
|---|---|---|---|
| Keys that rise | 1.44, 1.07, 1.50 | 1.36, 1.06, 1.35 | 0.94 |
| Random keys | 0.86, 0.79, 0.86 | 1.15, 1.13, 1.19 | 1.34 |

Both miss the target of 1.5. The change was not timed by itself. An earlier prototype of it, outside this repository and on a busy host, went from 1.06 to 1.32 million.
Another prototype gained 15 to 40% for rising keys by answering a batch in three passes: keys, money and records. It gained nothing more on three threads, or for random keys. That is the next step.

## A sheet of a million rows

It takes 11.2, 13.5 and 12.3 s, with a different memo in each row, where the target is 5. The fourth release was not timed on this sheet, so the gain of these changes is not known:
staff reserve four batches at a time, references are fetched with the keys, and rows are prepared, sorted and reported on several cores.

On three busy cores with one replica, reading took 14% of the time, checking 18%, reserving 37%, paying 23% and the results 6%. The command used 19 s of CPU.
The cause is the protocol: a row costs four look-ups and three recorded keys, and batches are paid one after another since a row may fund the next.
A call that signs a reservation and reads its two neighbours in one step would remove half of the look-ups.

### Looking keys up together

A look-up now searches all its keys in one pass outside the ledger's lock, and the command hashes and groups rows while they are being checked. These were not timed apart.
In turns on a quiet machine, the sheet went from 10.3, 10.5 and 9.9 s to 8.8, 9.0 and 7.8 s at 314bd240. The target is still missed.

The floor of this protocol is about 4.5 s. One batch of 9,000 random keys at a time takes 21 ms, which is 2.4 s for paying. A million reservations take 0.8 s at the outpost's best rate, and reading took 1.4 s of one thread on the busy host.
That leaves almost nothing for four million look-ups. Paying several batches at once would need the outpost to keep their order.

The first version passed the search empty keys, and so called every key unused. The sheet's tests caught it before it landed.
