# Storing the streams

A dark Mars leaves 484 million entries on every replica. They must fit in 8 bytes each with their
indexes, in flat memory, and a 50-row statement must take under 50 ms. The codec takes 4.8 of the 8.

All figures are from a 32-core AMD EPYC virtual machine with ext4 and a warm page cache. Other work
shared it, at a load average of 26 to 130 unless stated, so times are noisy. Sizes are exact.

    go test ./internal/storage/streamstore -run xxx -bench . -v -entries 483840000 [-accounts N -streams N]

## The index by account

A reference to each entry would take two references a payment, which is more than the bytes left. So
the index names blocks, and a reader decodes a block to find the row. Four designs indexed one segment
of earth-1's stream (16.8 million payments). They are in `internal/store/index/rivals_test.go` at commit
67317eb. Each cell gives 60,000 accounts, then 600,000.

| Design | Bytes an entry | Build, ns an entry | All blocks of a quiet account, µs | Of an account with none, µs |
|---|---|---|---|---|
| A Pebble key for each account and block | 3.83, 6.12 | 1,226, 1,867 | 195, 68 | 103, 52 |
| A Bloom filter for each block, 8 bits an account | 0.76, 1.00 | 19, 20 | 4,851, 5,860 | 5,295, 5,714 |
| A table of 64-bit masks for each 64 blocks | 0.47, 0.89 | 9, 15 | 601, 325 | 373, 278 |
| The same, and a table of those tables for each segment | 0.50, 1.05 | 17, 28 | 474, 55 | 2.7, 4.7 |

- Pebble alone breaks the 8 bytes, and could index under a million entries a second.
- Filters are not even smaller than the exact tables. For a quiet account, 48% of the blocks that they
  named were false hits, and 91% with 600,000 accounts. Each would cost a decode.
- One level is the smallest, but an account with no recent entries pays for every run: 373 µs a
  segment is 11 ms at full backlog and 280 ms after a year, by multiplication.

Two levels won. They cost 0.03 bytes more, and the second level reuses the first one's code. Nothing is
ever merged or rewritten, so tables sit in the segment file and need no sync or manifest of their own.

Finding a block's set of accounts is on the path of every entry. A radix sort (also at 67317eb) took
106 to 124 µs a block, and a bitmap 64 to 83, in alternate runs. With 600,000 accounts it was 110 to
120 against 89 to 98. The bitmap stayed, with a plain sort for numbers too sparse for it.

## Choices made by reasoning, with no rival built

- **One file for a stream's blocks, models and indexes.** A checkpoint costs one `fdatasync` for each
  file that grew. Write-back starts after every mebibyte, so that sync has little left to do.
- **Unsealed entries go in the manifest.** The tail then needs no log of its own, and a checkpoint never
  waits for sealing.
- **The chain is 16 bytes throughout**, not a 32-byte hash cut for the wire. Each piece then carries all
  that the next block's hash starts from, so one stream's blocks are verified in parallel.
- **Early pieces and parked blocks have separate files.** A block waits for one round trip, and an early
  piece for the whole catch-up. Mixed, a few kilobytes would keep each 32 MiB file alive for hours.
- **Views are never closed.** A deleted file stays open until the garbage collector finds that no view
  has it. Decoded blocks are not recycled, for the same reason. That is 56 bytes of garbage an entry.

## What went wrong

**Training, not decoding, limited ingest.** The first run at 100 million entries, at a load average of
2, took in 7.5 million a second. A step of 48 blocks took 6 ms at the median and 1.3 s at worst. Models
were trained only 64 blocks ahead of need, which a catch-up crosses sooner than a model is trained. The
head start is now 512 blocks. Training also held up the sealing of the outpost's own stream, so it now
goes 32 blocks at a time. Stalls remain: the worst step took 0.4 to 1.0 s in later runs, and 4.2 s with
16 equal streams, which all need their models at once. These runs offer as fast as they can, and a link
delivers about 3 million entries a second.

**A quiet account's statement is not a matter of a few milliseconds.** The index finds its blocks in
about one, but 50 rows lie in 50 blocks, and decoding those was 88% of the time. Blocks are decoded up
to eight at once. Only smaller blocks or a copy of each row would do much better, and both cost bytes.

**The model test missed two of six planted bugs:** deleting a parked file that had grown since the
checkpoint, and reporting an entry twice where early pieces overlap. Each now has a test of its own.

## Results

| | 484 million, 5 streams | 100 million, 5 streams | 150 million, 16 streams, 600,000 accounts |
|---|---|---|---|
| Bytes an entry | 5.28 | 5.30 | 6.16 |
| of which blocks, models, indexes | 4.80, 0.04, 0.45 | 4.80, 0.06, 0.44 | 5.33, 0.17, 0.66 |
| Live heap, MB | 29 | 28 | 79, with a cache 7 MB larger |
| Manifest, kB | 61 | 50 | 20 |
| Open, ms | 95 | 21, at a load of 2 | 231 |
| Mean statement, ms: busiest account | 0.1 | 0.1 | 10 |
| quietest, newest rows | 22 | 14 to 29 | 41 |
| quietest, oldest rows | 34 | 35 | 28 |
| an account with no entries | 1.0 | 1.2 | 6.1 |
| Ingest in order, million entries a second | 6.2 | 5.4 to 15.9 | 5.8 |
| Ingest with up to 720 MB parked first | 15.8 | 7.7 to 10.5 | 8.1 |
| Sealing, with encoding and training, million a second | 5.2 | 3.8 to 5.2 | 6.0 |

Appending one entry and extending a view takes 0.22 µs. After 12,000 mission seconds of the live lane
behind a gap, the manifest has 354 kB, and a quiet payee's early entries are found in 0.8 ms.

Reads from a cold disk were not measured.
