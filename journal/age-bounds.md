# What grows with age

A model wrote this. It is the third step of R28, with [the index of keys](key-index.md), [volumes](volumes.md), [the vault's shards](vault-shards.md) and [resumed audits](resuming-verify.md).

## What has a line for each file or extent

Ten years at the harder size are 160 billion payments, of which an outpost made 20 billion. That is about 13,000 files and 1.3 TB. The figures here are calculated from the stores' own benchmarks.

| | Before | Now |
|---|---|---|
| Open descriptors | One for each file | 384, and the files that grow |
| The same, in an upload to the vault | One more for each file | None for cold files |
| The same, for each peer that fetches a snapshot | One more for each file | **The same**, until [it halted a replica](age-shown.md#the-files-of-ten-years) |
| Heap for keys and streams | 90 MiB and 25 MB | 3 MiB and 5 MB |
| Opening the two stores | 0.65 s | 0.1 s. It still looks at each file's size |
| Their manifests, in each snapshot | 9 MB | 1 MB |
| The snapshot's list of files and sums | 6 MB | **The same** |
| A pass of the scrub, and of the vault's read-back | 7 days for each 1.3 TB | Five days at most, and seven |

A snapshot follows about 1.5 million payments, or 50 MB of log, so its 6 MB of sums add an eighth to what is written and sent. Fetches and cold reads both need the sums before any file, and they were left in the head.

## Guards

Guards for all history at once can't be put off, since any payment might be the retry of an old one. So they are built on all cores: blocks are read side by side, and series are ranked in 32 parts. They are put in the old order, so the digest is as before.

`go test ./internal/ledger -run - -entries 12000000 -bench 'Guards/keyless=[1-9]' -benchtime 1x` went from 0.72 million a second (0.69 to 0.85) to 1.47 (1.44 to 1.56), in three runs on 32 AMD EPYC cores. Before is 2519fddf, and after is 3a49e01d.
We had guessed 3 million. One thread still puts the guards, and one flushes and merges them. At that rate 20 billion take four hours, and in truth longer, since guards are random keys. **A restore from peers alone still grows with age.**

## The whole replica

`bench age --small-files` has a segment for each block, so 40 million payments have the segments of ten years. **Its timed run at 3a49e01d failed:** the larger size was not reached in the time allowed, in any of three runs.
At 4 million payments, with 6,000 a second beside it, a rebuild from peers took 127 to 142 s for 1,160 files.
We first suspected the two syncs for each file. In truth the replica [closed for each block that trains a model](cold-files.md#measured), which has since been mended.

So the ratios for a whole replica rest on one rough local run, on three busy cores, with time-ordered keys, SeaweedFS as the vault and 1,200 payments a second.

| | 2 million payments | 20 million |
|---|---|---|
| Files; open descriptors | 591; 537 | 5,682; 91 |
| A restart, s | 2.4 | 0.8 |
| Resident memory after it, MB | 207 | 135 |
| A dormant account's statement, ms | 1.8 | 1.5 |
| An old key's median, ms | 5.6 | 2.2 |
| `verify`; resumed, s | 0.56; 0.05 | 6.2; 0.09 |
| A rebuilt replica votes; has all, s | 5.8; 5.8 | 1.7; 17.6 |
| A restore takes a payment, s | 8.2 | 81 |

The smaller size had more log to replay, which hides any growth in the restart and the memory. The restore at 20 million began from a vault whose snapshot was probably far behind the load.
The benchmark now measures just after a snapshot, and waits for the vault to have it. In one more such run, from 1.5 to 8.4 million, the restart went from 1.5 to 2.5 s, memory from 138 to 204 MB, the statement from 1.9 to 1.8 ms and the restore from 5 to 29 s.
The two runs disagree, so **the targets for a restart and for memory are not shown on a whole replica.**

## At 160 billion payments

By calculation from the stores' benchmarks, ten years add 0.1 s to a restart and about 15 MB to a replica's memory, and nothing to a dormant account's statement. A resumed audit costs its new entries and 30 MB of marks.

Random keys cost far more, and this was not measured. Twenty billion take 580 GB, which is never cold, so a rebuild or a restore must copy it first: 30 minutes at the 300 MB/s of [the first step](age.md).
Their filters take 38 GB. A new key reads a line from each of about 20 tables, and a chapter's listing for most of them unless `memory` leaves 170 MB for the index. That is 20 to 40 reads for each payment, or 8,000 to 16,000 a second at the peak, which takes an SSD.
