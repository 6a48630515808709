# Ten times the history, on a whole replica

A model wrote this. It follows [what grows with age](age-bounds.md), whose targets had been shown only for the stores by themselves.

## The runs

Three benchmarks ran at once on one machine of 32 AMD EPYC cores, each on its own cores and all on one disk. That was to fit the machine's time. It does little to bytes and seconds, but it spoils the p99s.
The commit was 30f0462f, before a rebase. Each cell has three runs.

`bench age --sizes 14000000,140000000`, with time-ordered keys, on 11 cores:

| | 14 million | 141 million | Medians' ratio |
|---|---|---|---|
| A wiped replica votes, s | 1.8, 1.6, 1.9 | 1.8, 1.8, 2.2 | 1.0 |
| It has everything, s | 2.7, 2.4, 2.7 | 16.9, 17.7, 17.1 | |
| A restored outpost takes a payment, s | 1.7, 1.7, 3.9 | 2.6, 2.7, 2.6 | **1.5** |
| A restart, s | 0.67, 0.63, 0.59 | 0.63, 0.60, 0.60 | 1.0 |
| Memory after it, MB | 168, 168, 160 | 188, 183, 183 | 1.1 |
| A dormant account's statement, ms | 1.7, 1.7, 1.6 | 1.3, 1.4, 1.3 | 0.8 |
| A resumed `verify`, ms | 25, 32, 26 | 17, 22, 23 | 0.9 |
| Fetched in a return, over what was missed | 1.01, 1.00, 1.01 | 1.00, 1.00, 1.00 | |
| Fetched for a flipped bit, MiB | 2 | 2 | |
| p99 at rest, ms | 4.9, 4.6, 5.7 | 5.0, 5.4, 6.2 | |
| With the follower down | 8.0, 5.4, 8.3 | 5.9, 5.5, 11.3 | |
| In its return | **12.2**, 8.1, 10.4 | 8.7, 8.5, 7.6 | |
| In a restart | 6.6, 7.0, 4.7 | **30.6**, 6.5, 8.4 | |
| In a mend | 9.0, 5.2, 6.3 | **128**, **111**, 6.3 | |
| In a rebuild | 7.7, 6.2, **12.1** | **19.9**, **17.6**, **60.1** | |

An earlier run of the same kind, at 49581381, had restores of 3.7 and 2.9 s. At the larger size its p99 was 9.3 ms at rest, 9.3 in the mend and 10.5 in the rebuild.
The mends and rebuilds at 141 million fell in the minute in which both other benchmarks deleted and restored gigabytes. That is the likely cause of their p99s, and it is not proved.

A restore at the smaller size took either 1.7 s or about 3.8. It replays the log since the vault's last snapshot, which was anything up to 1.5 million payments. The benchmark now restores just after a snapshot, and gives the bytes that it read first.

A follower that is merely down already raises the p99, by up to 1.8 times, since a commit then waits for the one follower that is left. That is a part of what [the first step](age.md#what-is-missed) could not explain in a return.

`bench age --keys random --sizes 16000000,48000000`, on 8 cores:

| | 17 million | 48 million |
|---|---|---|
| Stored, MB | 570 | 1,627 |
| Fetched in a return, over what was missed | 1.04, 1.03, 1.03 | 1.19, 1.19, 1.19 |
| A wiped replica votes, s | 3.4, 3.2, 3.8 | **7.1, 5.8, 5.7** |
| A restored outpost takes a payment, s | 3.3, 3.2, 3.2 | **8.0, 7.2, 6.0** |
| A restart, s | 1.5, 1.1, 1.3 | 2.3, 1.4, 1.6 |
| Memory after it, MB | 194, 220, 209 | 243, 192, 226 |
| p99 at rest, ms | 10.3, 13.1, 9.0 | 13.4, 7.1, 8.9 |
| In a return | 9.3, 7.8, 7.1 | 11.2, 12.3, 10.5 |
| In a rebuild | 11.6, 10.1, 10.9 | 8.6, 8.3, 7.9 |

## The files of ten years

The third benchmark had `--small-files`, and SeaweedFS as its vault. It found two faults.

**A restored replica halted with "too many open files".** It held a descriptor for each file of its snapshot and each peer that fetched it. Two peers and 11,000 files passed the limit of 20,000.
A backup held as many. Both now open a cold file only to read it (f54dd415). If a merge has deleted it meanwhile, the fetch goes on from the newer snapshot.

**A part of the growth of rebuilds and restores was the benchmark's own.** With a segment for each block, the blocks that train a model counted as cold, and the replica closed once for each. Those blocks and the models' own are now hot in any layout (30f0462f).
In rough runs on three cores, a rebuild at 15 million payments went from 9.4 s to 1.8 at 14 million, and a restore from 14.6 s to 4.7. At 2.7 million they took 2.1 and 5.2 s.

With both mended, each of the three timed runs went on into the restore at 47 million, and one finished it. But the time allowed ended all three before they gave that size's figures.
So the counts of ten years rest on two rough runs with SeaweedFS, on three cores of a machine whose load rose to 90 and to 180:

| | 2.7 million | 31 million |
|---|---|---|
| Files; open descriptors | 800; 128, 157 | 8,700; 135, 137 |
| A wiped replica votes, s | 2.2, 2.6 | **3.6**, 3.2 |
| A restored outpost takes a payment, s | 3.8, 3.0 | **11.7**, **8.3** |
| Read from the vault first, MB | 41, 38 | 68, 81 |
| Every replica has everything, s | 6.7, 5.9 | 76, 83 |
| A restart, s | 1.1, 1.4 | **2.0**, 1.3 |
| Memory after it, MB | 141, 170 | 173, 179 |
| A dormant account's statement, ms | 1.3, 1.5 | 1.7, 1.9 |

In the first run an old key's median doubled too, so the machine was slower at the second size. In the second it didn't.
**The restore took about three times as long in both, and that is not traced.** It read up to twice the bytes first. Which files those were is not known: hot volumes and files that are new in the last snapshot are suspects.

## Merges in an absence

A replica that returned fetched the whole output of each merge that it had missed. That was 2.3 times what it missed at 48 million random keys, and a merge at the top level would have cost it most of the history.

| Option | Outcome |
|---|---|
| It makes the merged table itself, and checks it against the snapshot's sums | Not built. It lacks the newest inputs, and the others have deleted those |
| Every merge waits for some share of its size | Not built. An absence can still span the moment at which it ends |
| No merges while a replica is away | Not built. A dead replica would slow look-ups down without limit |
| Merges of tables that the absent replica has run on a budget | Chosen (a7b6708f). Tables are alike whatever the pace of merges, so nothing new has to be proved |

The budget is a third of the keys since the absence began. By itself it took that return from 927 MB to 480, for 404 MB missed.
It costs look-ups: in a small store that grew fivefold during an absence, a key was probed in 14 sections in place of 12, and from another start in 18 in place of 13. The cost in payments a second was not measured.

One case is left. A merge that ends between a replica's last snapshot and its failure is in no snapshot of its own, so it fetches that output.

## Beside the last release

`cli.TestTheLastReleasesFilesBecomeColdThroughWipesAndARestore` loads an outpost under 09e19816, and rolls it. It wipes a replica of each release among the other's, one just after the format rises, and one once the old keys are cold.
It then restores from the vault. Old payments are sent again after each step. It passed at its first run.

## At 160 billion payments

These are calculations, for an outpost that made 20 billion of them.

| | Time-ordered keys | Random keys |
|---|---|---|
| Read before a vote | The open table of keys, and each stream's open segment: about 1 GB | 580 GB more |
| A wiped replica votes | Seconds, but see [what was still hot](#what-was-still-hot) | **22 minutes**, at the 440 MB/s between the two sizes above |
| A restored outpost pays | Seconds, if it grows no more than with the files above | **37 minutes**, at 265 MB/s |
| The largest outpost, with 35% | The same | **An hour, and 100 minutes** |
| The rest is filled in | 1.3 TB at 250 MB/s: 90 minutes | 0.7 TB |

Random keys meet the 15 minutes up to 14 billion for a rebuild, and 8 billion for a restore. No design makes them free of age: a replica that takes a new random key by itself must have a filter of all the old ones, which is 38 GB.
**But that floor is 90 s, so it doesn't explain the miss.** To reach it, a table's filters need a file of their own, and only its pages would be cold. The leader would look every random key up before it proposes.
That was not built. Such tables are merged all the time, and two of the ways to lose the history that reviews have found came from merging a table that another replica still lacked.

## What still grows

- A snapshot's sums: 6 MB at ten years, beside the 50 MB of log between two snapshots.
- An empty file is made for each cold file before a vote. 13,000 took 0.2 to 0.3 s (rough).
- A restore from peers alone guards 1.5 million entries a second. Those entries first cross a link, and one of 2 Mbit/s brings 50,000 a second.
- A restart begins an unfinished merge again. The merge of 8.6 billion random keys is paced over 2 billion new ones, so it may never end. Look-ups then probe up to 20 tables of that level.

## Captures for a restored outpost

These still read a cold stream, to find the incarnation in which the payee was opened. Comparing the opening's stamp with the cuts' floors would need no read. But a tail that is made again in place lies below its floor,
so the two can differ, and logs of format 6 must replay as they ran. It remains a known issue.

## Review

Another model wrote this part. It read the budget of merges, `transfer.Pin` with `Source.hasDropped`, and `needed`, and found no way in which they lose a key or delete a file that is read.
A merge that waits keeps its inputs in use, and a snapshot is published before the machine may delete what it drops. The changed tests are as strict as before, since `settle` differs only during an absence.
It ran no new faults on real processes for these rules.

One flaw is left, and only with the small segments of tests. In a stream's first 512 blocks, `needed` lets some blocks be cold that train the model after the next. A replica that lacks them would close to fetch them.

### Where a restore's time went

The restore was traced with `strace`, on three busy cores, with small files and SeaweedFS.

| | 3.7 million payments | 21 million |
|---|---|---|
| Segments; tables of keys read first | 603; 11 | 855; 15 |
| Requests for files; for the log | 1,306; 124 | 1,887; 410 |
| The points, balances and samples of the history, MB | 0.7 | 4.6 |
| The audit trail, MB | 2.2 | 12.9 |

- Most of what it reads is new in the vault's last snapshot. At the larger size the vault was further behind the load, which is the benchmark's doing. It now lets the vault catch up twice.
- Each file cost three syncs, with only as many files at a time as there were cores. So the time followed the disk's neighbours: 3 s at one size and 62 s at the other, when a sync took about 40 ms.
  A file now costs one sync, with at least 16 at a time. A replica that fetches a small file from a peer also syncs once in place of three times.
- Up to 256 lists of the snapshot before were read one after another. They are now read side by side.
- A second restore also reads the log of the first one's lineage, and every restore reads its own log twice. That is unchanged.

Then each benchmark ran **once**, alone on the machine of 32 cores. The time allowed no more runs, and none of the code before. So **no change's gain is known by itself,** nor how much came from being alone.

| | Usual files: 14; 141 million | Small files, S3: 485; 10,440 files |
|---|---|---|
| A restored outpost takes a payment, s | 2.4; 2.9 | 4.9; 5.8 |
| The command's part, s | 0.6; 0.8 | 1.2; **2.1** |
| Read from the vault first, MB | 299; 328 | 75; **123** |
| p99 at rest, ms | 3.6; 4.5 | 4.1; 4.7 |
| In a restart | **9.4**; 6.1 | 7.5; 7.9 |
| In a return | **9.8**; 6.8 | **12.1**; **9.7** |
| In a mend | 5.8; 4.7 | **8.5**; 6.7 |
| In a rebuild | **15.5**; 5.9 | 5.9; 5.4 |

The p99s of 111 and 20 ms at 141 million did not come back, and none is much worse at the larger size. But six of those sixteen recoveries passed twice the p99 at rest, and that is not traced.

### What was still hot

The trace showed files that grow for ever and were never cold, which the calculation above had left out.

| File | Bytes | At ten years | Now |
|---|---|---|---|
| `banks/keys` | About 19 for each payment from a bank's account, by calculation. The benchmark has no banks | 380 GB, as bad as random keys | From format 7 it goes on in files of 64 MiB, and all but the last two are cold. A search for a recent key reads no cold page |
| The audit trail | A record for each call of an operator | | Its own review made it cold |
| `history/points`, `balances` and `samples` | 0.23 for each payment of the whole network | 37 GB, or over two minutes | **Still hot** |

Those last three can be cut into files likewise. But a restore that moves the history back copies all of them within one command, and would then need every cold byte. It must first learn to keep the files that lie before its cut. That was not built.

### Guards

These were left as they are. A restore from peers must bring every entry over a link before it knows the balances, so it grows with age whatever its guards do. At 2 Mbit/s they add 3%.
