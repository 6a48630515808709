# Fetching only what is missing

A model wrote this. It is the first step of R28.

## The problem

A replica that had fallen off the log fetched everything again at 100 MiB/s, and a flipped bit cost a rebuild. In trials that models made outside the repo, a replica
that held 1,609 MiB fetched all 1,911, and ten years at the harder size came to 7.5 hours. There were three causes.

- A fetch compared chunks only with what an earlier fetch had left, and not with the replica's own files.
- Key tables are four fifths of the bytes, and differed between replicas: in the filters' seed, in where checkpoints cut the memtable, and in ids that followed the timing of merges.
- A file's CRC-32C can't name its content. Over sealed records it depends only on their lengths. A mend that trusted it could take a filter with another seed, and an old key would then pay twice.

## Key tables

| Option | Outcome |
|---|---|
| Keep one's own tables, fetch the missing records, and prove the sets equal by a count and a hash | Not built. A merged table doesn't say which records are new, so both sides would read all keys. A damaged page would need set reconciliation. A mistake pays twice |
| Cut memtables at the same snapshots everywhere | Not built. A slow disk skips a snapshot, and one difference would shift every later table |
| Rewrite each span of keys in a canonical form | Not built. It writes time-ordered keys twice |
| Make a table a function of the records and their order | Chosen. Installed files are byte for byte the source's, so there is no proof to get wrong. Tables that differ cost only bytes |

A checkpoint now copies the unfinished memtable to a small table. Ids are places in a tree of fan-in 8, and a place is judged only once all below it are settled. The leader draws the shared seed for the first
step of format 7. Earlier keys are rewritten once, into a table for each family. `Prefetch` used to freeze the memtable early, which tied the tables to the batches. A freeze now brings the batch up to date.

`bench capacity --outposts 1 --payments 25000000` went from 1.46 million a second (1.45 to 1.46) to 1.50 (1.49 to 1.52) with time-ordered keys. With random keys it went from 1.04 (1.03 to 1.07) to 1.00 (1.00 to 1.06).
The two commits also differ by other work of the same hour.

## Sums, fetches and mends

A snapshot has an XXH3 for each 2 MiB. A file with the same sums is hard-linked at the installation, and is neither read nor copied. The same sums let a mend take an extent from any peer or the vault without trusting it.
They are in the snapshot's head, so they are as atomic as it is, and travel to vaults and backups. That adds 4 MiB to the head for each TiB, which a later step should move out.

## Pace

Rebuilds of 25 million payments, with 6,000 payments a second beside them. The knobs are in commit 44ba96fe. The p99 at rest was 4.0 and 4.3 ms. These are two of three runs: the host
was busy in the other, whose p99 was 9.6 at rest, 6 to 14 in most rows, 23 in the first and 38 with no write-out.

| Chunk, KiB | Requests out | Writing | Seconds | p99, ms |
|---|---|---|---|---|
| 1,024 | 1 | A sync for each, as before but with no cap | 2.5, 3.1 | 6.5, 7.7 |
| 512 | 1 | Written out at once, a sync for 16 | 2.6, 2.7 | 6.3, 6.5 |
| 512 | 2 | The same | 2.2, 2.4 | 6.0, 6.8 |
| 128 | 2 | Written out at once, a sync for 64 | 2.7, 2.9 | 5.1, 5.4 |
| 512 | 2 | One sync for each file, no write-out | 2.4, 2.5 | 38, 39 |
| 512 | 1 | Resting half of the time | 6.3, 6.5 | 4.9, 5.3 |

The p99 follows how much can queue ahead of a payment, more than the rate. So there is no cap and no feedback: two chunks of 256 KiB are out at a time. A slow network card was not measured.

## Before and after

`bench age --sizes 16000000,48000000`, at 37d9b59d and 7d7badc1 in turn, three runs each. The machine had 32 AMD EPYC cores, and one disk for all three replicas and the vault. Times are medians and include the process's start. The worst run is in brackets.

| | Ordered, 16 million | Ordered, 48 | Random, 16 | Random, 48 |
|---|---|---|---|---|
| Stored; missed, MB | 447; 336 | 1,341; 336 | 543; 408 | 1,627; 408 |
| Return, MB before | 436 | 1,339 | 531 | 1,628 |
| Return, MB after | 325 | 312 | 448 | **927** |
| Return, s before | 5.1 (5.6) | 14.3 (14.3) | 6.5 (6.6) | 17.9 (18.6) |
| Return, s after | 1.8 (1.9) | 1.9 (1.9) | 2.2 (2.2) | 4.9 (5.0) |
| Flipped bit, MB before | 15 (96) | 81 (86) | 74 (155) | 81 (88) |
| Flipped bit, MB after | 1.8 | 1.8 | 1.4 | 0.7 |
| Flipped bit, s before | 3.1 (3.5) | 8.2 (8.2) | 4.2 (4.5) | 10.5 (10.8) |
| Flipped bit, s after | 1.3 (1.3) | 0.7 (0.8) | 1.5 (1.5) | 1.7 (1.7) |
| Rebuild, s before | 5.2 (5.3) | 14.4 (14.4) | 6.4 (6.4) | 18.4 (18.4) |
| Rebuild, s after | 1.7 (2.4) | 3.8 (4.0) | 2.9 (3.0) | 5.3 (5.5) |
| p99 over that at rest: return, before | 2.1 (2.1) | 1.8 (3.6) | 1.7 (1.8) | 1.9 (1.9) |
| The same, after | **3.0 (3.3)** | 1.6 (2.0) | **2.1 (2.7)** | **2.3 (2.4)** |
| Flipped bit, after | 1.4 (1.9) | 1.0 (1.6) | 1.9 (2.1) | 1.0 (1.1) |
| Rebuild, after | 1.5 (1.9) | 1.2 (1.4) | **2.2 (2.4)** | 1.2 (1.3) |

The bit is flipped just after the return, when the old code had the leader's own tables. That flatters "before".

Each change by itself, in one run each with 30 million time-ordered keys, of which 335 MB were missed. Only the bytes count, since the machine was busy.

| | Return, MB | Flipped bit, MB |
|---|---|---|
| Before | 837 | 69 |
| Only tables that are alike | 837 | 173 |
| Only sums, reuse and mends | 514 | 2.6 |
| Both | 334 | 1.9 |

Alike tables gain nothing alone. The third row's mend worked only because that replica had just copied the leader's tables. The gain of the pace alone is the rebuild's, which can reuse nothing: 3.8 times at 48 million.

## What is missed

- **Random keys fetch the merges that they missed.** That was 2.3 times the growth at 48 million, and a merge at the top level would cost most of the keys. The cure is for the replica to make the merged table itself, and check it against the snapshot's sums.
- **A return's p99 is over twice that at rest** in three of four columns. It was guessed that copying the start of a grown file in 2 MiB writes was the cause. Smaller writes changed nothing: 9.9 to 11.5 ms before them, and 9.6 to 14.3 after.
  The cause is not known. Deleting old files and replaying the log on the shared disk are suspects, since the old code had a part of it too.
- Files that no other copy has are not mended: the log, the snapshot's head, and often accounts, tokens and the calendar. The replica rejoins, reads all that it has, and fetches what differs.
- A mend reads its whole file, and a replica that has met the damage is closed meanwhile.

## What failed on the way

With two requests out, the simulator reordered them. The source checked only what it served in order, so it no longer noticed its own damage. It now reads such an extent again.

## What a review found

Another model reviewed this.

| Fault | Cure |
|---|---|
| The seed was the ledger's first digest, which at a new outpost is the hash of nothing. With 15 overlapping sections, keys that were chosen for that seed took 63 µs to look up, against 0.9 (rough, from one local run) | The leader's first step carries a secret |
| A table with the same keys and another seed passed every check, and hid keys. Two restores from one copy of format 6 write such tables. No command mixes them, but someone who copies files could | The seed goes into each checksum |
| After a crash in an installation, a rejoin could set data aside that the next fetch then wrote to, through hard links | A rejoin removes those links |
| A look-up copied a table's size while a flush changed it. CI's race detector found that | It reads only the id |

These held on real processes, with up to a million keys of all three families, which were sent again after each trial:

- A kill, a reboot and a full disk in the rewrite after an upgrade from 09e19816. The three replicas' tables were then the same.
- Damage to the same table at two replicas and at all three, a kill in a mend, three kills in an installation after a wipe, and tables that were deleted or cut short while in use.
- Restores from the vault, from a backup of format 6, and from such a backup that the new release had added to. Tables of another lineage were mended.

In the store alone, rewriting 30 million keys took 7 s of CPU and 12 MiB of heap, and doubled their 730 MiB on disk until the next snapshot (rough, from one local run).
It makes one file of each family, which the next snapshot and any mend read whole. That was not tried with billions of keys.
