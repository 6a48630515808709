# Making blocks with habits quick enough

[Version 2](codec-habits.md) met its aims for bytes, and made the rest worse on traffic with habits. We first blamed a busy host.
Then we ran it beside the second release, with 20 million payments in all five habits, on four outposts of one replica, each on its own machine
of 6 cores. The machines lost 3 to 25% of their time to other tenants, so one run each shows only large differences.

| | Over the floor | `statement_p99_ms` | `ack_p99_ms` | Peak MiB | Loaded, a second |
|---|---|---|---|---|---|
| The second release | 1.36 | 79 | 45 | 464 | 1,350,000 |
| Version 2 as it first was | 2.23 | 498 | 93 | 516 | 470,000 |
| With two stages, one search and bounds in bytes | 2.53 | 443 | 135 | 462 | 610,000 |
| With lossy links and shorter training, at 15 million | 1.32 | 101 | 48 | 442 | 660,000 |

The third row had a balance's p99 at 48 ms, and the fourth at 11, so part of the last gain is a quieter host. Even so, **the smaller
blocks had at first made the catch-up slower**, which no measure of bytes could show. A replica with 6 cores has only three threads for such work, since the rest are kept for acknowledgements.

## Statements

A quiet account has one row in a block, so a page of 50 rows needs 50 blocks, and one more of each stream.

| Design | Gain | Cost | |
|---|---|---|---|
| Decode the accounts, and then amounts and memos only up to the last match | A quarter, and no entries or strings are built | Amounts and memos alternate, which costs no bytes | Built |
| One search over all streams, which decodes the 12 blocks that come next in time | Each stream had its own turns of 1, 2, 4 and 8 blocks: about 20 turns where there are now 6 | 60 blocks are decoded where 55 would do | Built |
| Train ahead on one thread | Training had held the spare threads, which leaves a statement with one | A model takes longer | Built |
| Parts of 1,024 entries that decode alone, named by the index | Up to four times | Without a model, runs of 1,024 gain 1.09 times from habits where whole blocks gain 1.15, and invoices 1.41 against 1.55. We estimate 0.3 bytes a payment more of index | Not built |
| All accounts first, and then amounts and memos in parts | Under two times, since accounts are half of the work | The same loss on amounts and memos | Not built |
| Parts by the payer's hash, which need no index | Only for payers | A payee's rows are in any part | Not built |
| Symbols that can be parsed without the values, and only one row worked out | We estimate 2.7 times | A second decoder to keep equal to the first, and no contexts from the model | Not built |

We kept the bytes, since the catch-up is the figure that matters most. Over a store of 20 million payments, with three threads on a busy host, a page's median is now
63 ms of processor time and 23 ms of wall time, and its p99 about 105 and 45. If that has to fall again, the last row is the one to build.

We guessed that loading models made the slowest pages, since a quiet account's rows span many epochs. It is under 3% of the profile.

With random memos, most of a block's time went on looking for digits a byte at a time. It now takes eight.

## Decoding

Decoding one block again and again, with everything in the cache, was only a fifth quicker than decoding different ones. So the time was in instructions and
branches, and not, as we had written, mostly in cache misses. Each change was timed beside the one before, on a host where the same program varied by half.

| Change | Bytes of the mix | What it removes |
|---|---|---|
| A pair's record counts only if the block names the pair by its place | +0.5% with the next row | A search of the model for each pair, and that index from every loaded model |
| Ranks in channels of their own | | Waiting for each rank's account in turn |
| Edits copy the text between numbers whole, and don't parse a number that is kept | | A loop over bytes |
| Each row links to its pair's, payer's and payee's last rows, through tables that lose a link on a collision. A channel's tables are a quarter of the size | 0, and +2% on Calderdale | Three probing hash tables, and lists that were reordered for each row |
| Looking ahead by 64 rows in place of the whole block | 0 | Loading lines twice: a block's were more than the second-level cache holds |
| No habits in runs under 128 entries | 0, and at most 4% on such runs of invoices | Coding each live piece twice |

On an idle host, `bench codec --seed 106 --payments 5000000` went from 1.74 to 2.20 million a second for the mix, and from 2.55 to 3.14 for machines. The profile is flat
again. Encoding stayed at 0.63 and 0.83 million: it is spread over pricing the ways. Sealing now encodes four blocks side by side when they have habits.

## Training

A stream's first 2,048 blocks train seven models, and a catch-up from the start needs each as soon as it has its blocks. So Mars took in 400,000 entries a second, and mostly trained.

| Processor time for one model of 512 blocks, with their decoding | Before | Now |
|---|---|---|
| The reference workload | 139 ms | 76 ms |
| All five habits | 1,571 ms | 508 ms |

- Most blocks now give the trainer only their accounts, straight from the decoder's columns. For that, templates come from all memos of the last 16 blocks, in place of one in seven of all.
  Bytes moved by under 0.3%.
- Habits come from 64 blocks in place of 128. That costs 1% on the mix, 2% on wages and 7% on machines.
- The trainer compares memos by two short hashes, where it used to load the old memo and parse both.
- We considered reading only the last blocks once a stream has habits. The choice would need the model before, which may itself need training.

## The simulator

`TestRandomBacklogs/11` took 97 s of processor time. We expected fixed costs in small blocks or in setting up models, and found none: a run of one entry takes 0.8 µs to encode.
The simulator's payments have habits, and coding those was 15% of the time. Rebuilding the index of keys was 13%, and stack traces in the simulated disk 6%.

## 100 million payments

[The manual](earlier-figures.md#real-memos) has the run. It shows that the work above was not enough on machines that share their processors.

- **The link is not kept full there.** Mars took in 1 to 2.3 million entries a second, where the link carries 3.1. So it caught up in 97 minutes, and the second release, with
  larger blocks, in 78. At 60x the processors decide. In production, decoding a full link takes under a tenth of a core.
- On an idle host, with each process held to 6 threads and 36 million payments, Mars reached 4.1 million a second with the mix, which is more than the link carries. With machines it
  reached 7 million, and the link carries 11. `statement_p99_ms` was 75 and 50, and `ack_p99_ms` 14 and 7. That was before training left the spare threads alone.
- A first run took the busiest outpost to 622 MiB while it was flooded. In a heap profile of a like run, its own unsealed and cached entries were over 100 MB. We halved
  the unsealed ones and made the bounds on models smaller. The second run peaked at 495 MiB. Three pairs of `bench capacity` on a busy host showed no difference beyond their noise.

Next to try: more than three threads for a catch-up on 6 cores, keeping decoded blocks until they are final so that none is decoded twice, and working out only a statement's own rows.
