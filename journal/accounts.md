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

**Summing and installing a step** are in [their own entry](installing.md). At 723d8dca a step sorted its debits and credits by radix, and installed its sums on the apply loop, on several threads.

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

[Installing](installing.md) has the later work on the catch-up and the acknowledgements.

## Rebuilding and restoring

These ran on real processes: an outpost of three replicas and 19 million accounts, a neighbour with one million, and a million payments. One replica was wiped, and then all three were, and the outpost was restored from its vault.
Nothing was lost, the payments were all replayed, and the histories verified. On 5 busy cores the rebuild took 29 s, and the restore under a minute.

The wiped replica peaked at 2.02 GiB. We guessed that a closed ledger was still in memory beside the new one, and forced a collection between them, which changed nothing. A trace of the collector showed the peak in the first second:
the check of an unmarked folder's owner held every opening as an entry. It now reads them only if the folder has data, and keeps them coded. The rebuilt replica takes 1.43 GiB, and the restored one 1.86.

## `up`: a miss

It takes 43 s, against 52 before and a target of 30. Of that, 20 s went on reading the sheet and writing the genesis, and 23 on starting the replicas.
Each replica used 35 s of CPU, so 15 of them on 32 cores need at least 16 s. The sheet is split on one thread, at 0.5 µs a row (busy), which is 10 s. That floor of 26 s leaves too little for the rest.
Going below it takes deriving the genesis once for each machine, which only an emulated network would gain from, or splitting a CSV file on several threads. Neither was built. Counting the accounts before collecting them came after that run.

`account open --file` opened a million accounts in 2.9 s, in one run. That is 344,000 a second, against a target of 300,000.

## Random keys

`go test ./internal/storage/keys -run - -bench RandomKeysWith4GiB -benchtime 200000000x -v`, once, busy:

| Million keys | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 |
|---|---|---|---|---|---|---|---|---|---|---|
| µs a key | 1.0 | 1.3 | 1.3 | 1.0 | 1.0 | 1.1 | 0.9 | 1.1 | 1.2 | 2.2 |
| Reads of the disk a key | 0.08 | 0.11 | 0.10 | 0.10 | 0.11 | 0.11 | 0.12 | 0.14 | 0.14 | 0.13 |

Builds and another benchmark shared the cores during the last column, so go by its reads. The cost is flat while the filters fit, at 1.8 bytes a key. No code had to change.

## Bytes: two misses

`BenchmarkBytesAmong20MillionAccounts` in `storage/streamstore` stores 35 million payments of earth-1.

| Bytes a payment | Today | Floor | How the floor was found |
|---|---|---|---|
| Stamp, amount and memo | 2.04 | 2.04 | Taken as it is. At the reference size the whole codec is within 3% of the entropy |
| The two accounts | 3.67 | 3.56 | A counting model outside the repository, which names each account among those about as busy and remembers every payer's payees: 15.1 and 13.4 bits |
| On a link | 5.72 | 5.60 | The target is 5.4 |
| The index of statements, with models | 2.60 | 1.15 | The bits that say which blocks name each account, given how many do |
| The openings, shared among 100 million payments | 1.0 | 1.0 | Taken as it is |
| On disk | 9.3 | 7.75 | The target is 7.5 |

Over all five streams the conjunction gave 5.62 and 8.76. Better naming of accounts would take 2% off the link's figure, which leaves it above the target.
The index has real room. Most of it is the gaps between accounts that are named once in 262,144 entries, in Elias gamma codes. By arithmetic, Rice codes would save 0.5 bytes. That needs a new version of the segments, still misses the target, and was not built.

## What failed

A row's check first outlived a change to the row, so that damage stayed visible. Two damaged replicas then gave up their data where the outpost should have halted, which `sim.TestWithNoAgreeingMajorityTheOutpostHalts` showed.
A change now moves any damage into the digest.

## What it costs at the reference size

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

A third model ran two conjunctions with 400,000 scattered accounts, and three replicas at each end. From the blackout until the end of the check, a script killed replicas or whole outposts, wiped replicas, and killed some again as they were rebuilt.
The first had 10 million payments, 30 kills and 12 wipes. The second had 7 million, 31 kills, 8 wipes and 11 commands that set credit on arrival on or off. Both verified, and no replica disagreed with another.
