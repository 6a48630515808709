# Twenty million accounts

Written by a model. Figures marked "busy" are from 6 cores of a shared host. The others are single runs on a quiet machine of 32 cores.

## The problem

With 20 million accounts a replica took 5.4 GiB, a restart 35 s, and a catch-up 2.68 times its floor. Reading the code showed where the bytes were.

| Bytes an account | Before | Now |
|---|---|---|
| The row, and its final credits | 80 | 56. Sums keep their low 64 bits, and a map has the few high words |
| The account's number, and the index | 8, or 25 if scattered | 4.25, or 8 if scattered. Accounts that are opened in no order take 5 to 11 more |
| Two sets of rows that sum a step | 64 | 0 |
| The name | Its length and 5 | 0 |
| A snapshot's buffer | The name and 24 | 0 |

## What was chosen

**The index.** A page of 64 numbers is a bitmap and its first row, as long as its accounts came in order. The index of 20 million dense accounts is then 5 MB.
A leaf of 1,024 numbers would need no fallback to a map, but by arithmetic it takes 192 bytes for a lone account. It was not built.

**Summing a step.** Dense rows stay for up to 262,144 accounts, with their loop in assembly. That bound was chosen for its 8 MiB, and the point at which sorting wins was not measured.
Beyond it a step lists its debits and credits, and sorts them by radix in 32 shards. The check for overdrafts reads the ledger's own final balances, which nothing changes during a step.
The result is in order of account, which is also the order in which rows are best fetched.

**Installing a step.** The design was to take this off the apply loop. We first measured its floor: 400,000 sorted updates among 20 million rows, each hashed twice.

| Busy, ms | One thread | Six |
|---|---|---|
| Ordinary pages | 10.0, 10.4 | 3.9, 5.2 |
| Huge pages | 7.1, 7.1 | 1.4, 2.5 |

That is well within the 25 ms that a payment may wait. A lazy install would have needed a second definition of the digest, and a second path for advised and arrived credits.
So the install stays on the loop and is shared among threads, and steps no longer shrink. It works in format 4 too. The lazy one was not built.

**Checkpoints.** The design said changed pages. Payments touch accounts at random, so nearly every page changes between two snapshots. A checkpoint therefore has changed rows.
Each also sweeps as many other rows, in place of a compaction that would rewrite everything at once. The files never change, so rebuilds, backups and the vault needed no new code.

**Names.** A name is in its opening entry already, but reading it from there decodes a block. Pages of a fixed size need one read and no index.

## Results

`bench conjunction --accounts 20000000 --replicas 1 --payments 100000000`, and `up --accounts` with 15 replicas. The fourth release's figures are from a busy host of 32 cores, so they are not a fair pair.
The changes were measured together, and not one by one.

| | Fourth release | 723d8dca | Target |
|---|---|---|---|
| Memory, GiB | 5.4 | 1.84 | 2 |
| Restart at full backlog, s | 35 | 4.6 | 5 |
| Catch-up, times its floor | 2.68 | **1.59** | 1.2 |
| Acknowledgement, p99 and worst, ms | 83, 286 | **90, 198** | 25, 100 |
| `up`, s | 263 | **52** | 30 |

## The misses

**The catch-up.** Mars finished within 55 wall seconds, which is its floor. Ceres can begin only then, and made 3.2 million entries final a second. The target needs 9 million. A ledger that did nothing else made 4.6 million (busy).
Ceres used under two cores, so the limit is the chain of one step: merge, sort, install, commit. In its profile, writing advices for Mars took about half of the merging thread, and it was saving a checkpoint nearly all the time.

**Acknowledgements.** The cause was not measured. The likeliest is that a draft of advices reads the final credits of a million accounts on the apply loop, whenever it skips to the final history.

Three changes followed, and have not been timed. Advices are written beside the merge. Those credits are fetched ahead, on several threads. Final entries count a quarter towards the next snapshot.
Next to try are a merge that runs on while the last step is installed, huge pages, and moving `listAll` off the apply loop.

**`up`.** Reading the sheet took 27 s, and the replicas' genesis 25 s, with 37 s of CPU each. Every replica encodes and hashes the same openings. Fifteen of them on 32 cores can't take under 17 s that way,
so the next steps are to derive the genesis once for each machine, and to check a sheet's rows on several threads.

## What failed

A row's check first outlived a change to the row, so that damage stayed visible. Two damaged replicas then gave up their data where the outpost should have halted, which `sim.TestWithNoAgreeingMajorityTheOutpostHalts` showed.
A change now moves any damage into the digest.

## What it costs at the brief's size

Two alternating runs beside the fourth release, busy. The newer code also has dated payments, credit on arrival and feeds' watches.

| 60,000 accounts | Fourth release | 7088017e |
|---|---|---|
| `BenchmarkCatchUp/arriving`, CPU ns an entry | 409, 413 | 423, 424 |
| `BenchmarkCatchUp/held` | 174, 164 | 188, 184 |
| `BenchmarkPayments/1000`, ns a payment | 995, 1,119 | 1,207, 1,118 |

With `--accounts 600000 --scattered --dormant 0.5` and 20 million dark payments, the largest replica took 446 MiB, although steps no longer shrink.

## Trials by another model

These ran on real processes, with two outposts, 300,000 to 390,000 accounts and at least 120,000 tokens. No revoked token came back, and each network verified.

| Trial | Result |
|---|---|
| Scattered numbers: a wipe, a restore from the vault, and one from a backup that lacked 30,000 openings | `backup compare` listed those openings, and their numbers opened again under other names |
| Dense numbers: restores from the vault and from an incremental backup, both with a checkpoint of rows | Nothing was lost |
| A rolling upgrade from the fourth release, with a replica of each release wiped on the way | Payments with payees' names went on |
| Kills as a file of rows appeared | The replica started again each time |
| Damage to the leader's names, twice | A snapshot found the first, and a payment the second. The replica rebuilt itself, and no payment was refused |
| A follower's disk full for a few seconds | It was current once there was room |

One answer was wrong. `account open --file` said that 10,000 accounts were opened "earlier", when its own retry had been replayed. It now says that it can't tell.
A restore that takes openings back from a peer was not tried, nor was `--called-lost`.
