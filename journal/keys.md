# Keys: a store of our own, not Pebble

## The problem

Every payment costs one look-up and one insert on the apply thread, and keys are kept for ever. A
million payments a second leaves that thread 1,000 ns for everything. Keys get 70 MB of memory and 32
bytes a payment on disk, and three replicas share one disk with their Raft logs. The obvious choice
was Pebble.

All figures are from `BenchmarkApply`: batches of 4,096, 1% retries, UUIDv7 batches up to 100 ms out
of order, a checkpoint every 737,000 keys, real files in the page cache. Times are the apply thread's
wall time for a key. Each is one run unless a range is given. The 32-core machine was shared, so the
load average is noted.

## Pebble against sorted sections

Commit 8bb8998 has both, and f603fb3 removes Pebble. Pebble had no log, no compression, 10-bit Bloom
filters, 72 MB for cache and memtables, one commit a batch, and look-ups on four threads with one
iterator each. Ten million keys, load 2 to 3:

| | ns a key | Disk, bytes a key | Written, bytes a key | p99 of a batch |
|---|---|---|---|---|
| Pebble, UUIDv7 | 1,565 | 31.0 | 65 | 9.4 ms |
| Ours as first written, UUIDv7 | 291 | 22.9 | 23 | 2.0 ms |
| Pebble, UUIDv4 | 7,210 | 36.2 | 329 | 44 ms |
| Ours as first written, UUIDv4 | 903 | 28.7 | 54 | 6.2 ms |

Pebble misses both rates and, for random keys, the size. We tried that one configuration and did not
profile it. Ours can be simple where Pebble must be general: no key is overwritten, deleted or
scanned, nearly every look-up is for an absent key, and the Raft log already is the log. The price
is some 2,000 lines and a disk format to look after.

## Choices inside it

These were reasoned out, and their alternatives not built.

- **Filters in planes.** Filters for 100 million keys take 178 MB. Each of a filter's eight planes
  works alone, so memory can hold two planes of one section and eight of another, according to how
  often each is asked. Whole filters in a cache would leave most sections with none.
- **Three families.** One random key in a flush would make it overlap every other.
- **Flushes share a file.** Time-ordered keys are then never rewritten, and still need only one file
  for every eight million.
- **Tiers of 16, then 8.** A random key is written three times up to 100 million. Fewer tables to a
  tier would mean fewer probes and more writing.

## What the profiles showed

| Change | UUIDv7, one thread | UUIDv4, one thread |
|---|---|---|
| As first written (load 2 to 3) | 300 | 1,851 at 10 million |
| Touch the slots and filter lines of 32 keys in a tight loop, then check them (load 2) | 206 | 1,150 at 30 million |
| A section's hot fields in one cache line (load 25 to 40) | 160 to 187 | 889 at 10 million |

We had guessed 60 ns for time-ordered keys, expecting a 1 MB table of slots to stay in the
processor's cache. It didn't: the memtable's probe was three quarters of the apply thread's time, and
filter lines were two thirds of it for random keys. The last row's gain for UUIDv7 may be noise.

Two things that did not help time-ordered keys:

- **One-byte tags in groups of eight**, as in a Swiss table, to make the probed array a quarter of
  the size. In three alternating runs the plain table took 160 to 185 ns and the tags 225 to 263,
  because the store of the row's index now missed the cache. With that touched ahead too they took
  168 to 172. We kept the plain table, and never committed the other.
- **Four threads for the look-ups**: 178 ns against 187. Prefetch now uses threads only when a
  sample of the batch falls in four sections or more.

The first run of 100 million random keys peaked at 113 MB of live heap. The likely cause was
pointers left in the look-ups' scratch space, which kept discarded filters alive. With them cleared
it peaked at 64 MB.

At first every call of Maintain wrote a section of any merge under way. The ledger calls it after
every batch, so merges would have run at full speed. They now spend credit that puts earn.

## Replays

The prefetch at first kept only which keys were absent, so each replayed key cost a directory and a
page twice, the second time on the apply thread. It now keeps the record. That left time-ordered
replays slow, since their batches fall in few sections and get no threads. But they meet the same
directory and page again and again, so each searcher keeps its last ones.

Old and new took turns on six cores of a host at a load of 17 to 45. Ranges are of three runs, unless
more are given.

| | Before | Keeping records | And the last pages |
|---|---|---|---|
| `BenchmarkReplay`, a million UUIDv4, ns a key | 3,880 to 4,310 | 1,090 to 1,190 | 1,000 to 1,020 |
| The same, UUIDv7 | 4,220 to 4,280 | 2,090 to 2,260 | 1,030 to 1,130 |
| `pay --file`, a million rows replayed | 6.2 to 6.7 s | | 3.5 to 4.2 s |
| The same rows when new | 2.7 to 4.1 s | | 2.6 to 3.1 s |
| `bench capacity --outposts 1`, 20 million, millions a second (six runs) | 1.59 to 2.22 | | 1.73 to 2.23 |
| The same with `--keys random` (six runs) | 0.91 to 1.21 | | 0.88 to 1.13 |
| Its CPU time, all processes | 103 to 108 s | | 102 to 111 s |
| `BenchmarkApply`, 10 million UUIDv7, ns a key (five runs) | 101 to 108 | | 88 to 99 |
| The same, UUIDv4 | 236 to 378 | | 216 to 292 |

With random keys the new code's mean capacity was 6% lower, which is well inside the spread of either.
CPU time and `BenchmarkApply` show no loss, so we take it for the host's noise.

## An atomic batch's key

It was scoped to the batch's payer, or to the outpost if there were several. So the scope depended on the very rows that a
clerk edits: wages that were sent again with a fee row from a second payer were paid twice, and so were those with a payer dropped.
No payer could look such a batch up.

| Scope | Verdict |
|---|---|
| Always the outpost | Any two holders' keys would collide, and one could use up another's. Not built |
| The first row's payer | Sorting the rows would pay again. Not built |
| **Every payer** | One rule for all keys: they belong to an account. It costs a record for each payer |

`BenchmarkAtomicBatches`, three alternating runs at a load of about 30 on 32 cores, in ns a row:

| 1,000 rows from | Before | After |
|---|---|---|
| One payer | 368 to 437 | 322 to 417 |
| 1,000 payers | 370 to 412 | 949 to 1,091 |

The second is what rows with keys of their own cost. Ordinary payments are unchanged: in nine runs of `BenchmarkPayments/1000`,
side by side, the medians were 1,116 ns before and 1,113 after. Five runs that took turns had shown 923 against 1,025, in
ranges that overlapped.

Records in the outpost's scope can't be moved, since they don't list their payers or count their rows. Ignoring them would leave
every stored batch open to the fault. Counting them against every batch would tell a stranger that "wages" was paid, and
openings share that scope. But a batch's entries are consecutive and have one time of acceptance, so reading on from the first
finds all its payers, and at worst those of neighbours with the same clock reading. A look-up doesn't do this, as it would
double the cost of every key that is not found.

A refused batch with row keys replayed as `[accepted, refused]` once a row had been paid alone. Replaying every row as refused
would have looked tidier, but a caller who believed it would pay that row again under a new key. So rows keep their keys'
answers, and the response has the batch's outcome beside them.

`key_reused` used to say "a new request needs a new key", which is how reordered rows got paid twice. It now gives the first
answer, in a byte that an `Answer` had spare and in its number. Digests cover both, so it waits for format 3.

## Where it stands

Load 26 to 46. The last row is from after the change to pacing, and the others from just before.

| Keys | Million | ns a key | In the last tenth | p99 of a batch | Written, bytes a key |
|---|---|---|---|---|---|
| UUIDv7 | 10 | 172 | 145 | 2.1 ms | 23 |
| UUIDv7 | 170 | 160 | 140 | 1.8 ms | 23 |
| UUIDv7, 0.1% from a clock two years ahead | 10 | 465 | 451 | 4.5 ms | 41 |
| 10% UUIDv4 | 100 | 291 | 338 | 2.0 ms | 29 |
| UUIDv4 | 10 | 667 | 1,222 | 11 ms | 54 |
| UUIDv4 | 100 | 1,867 | 2,438 | 20 ms | 83 |
| UUIDv4 | 50 | 748 | 1,066 | 7.7 ms | 78 |

At 100 million random keys about 40% of the processor time goes on reading single filter lines from
the page cache. The next thing to try is merging the largest tables four at a time. A client whose
clock is far ahead makes each flush span the present, so time-ordered keys are then merged like
random ones. Cutting sections at large gaps would cure that.

Disk and memory:

| Keys | Count | Disk, bytes a key | Written, bytes a key | Apply thread, ns a key | Peak live heap |
|---|---|---|---|---|---|
| UUIDv7 | 170 million | 22.9 | 22.7 | 160 | 55 MB |
| 90% UUIDv7, 10% UUIDv4 | 100 million | 23.6 | 28.9 | 291 | 72 MB |
| UUIDv4 | 50 million | 28.7 | 78 | 748 | 68 MB |
| UUIDv4 | 100 million | 28.7 | 83 | 1,867 | 64 MB |
| 16 random letters | 10 million | 27.9 | 52 | 891 | 43 MB |

These are from `go test ./internal/storage/keys -run - -bench 'Apply$/timed' -benchtime 170000000x` and the
like, once each, on a 32-core AMD EPYC that was busy with other work. Batches have 4,096 keys, 1% of
them retries, and random keys are looked up on four threads. The tables were in the page cache.
Opening 170 million keys took 3 ms.
