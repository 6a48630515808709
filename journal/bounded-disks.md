# Bounded disks

A model wrote this. It is the fourth step of R28, and builds on [serving from the hot state](cold-files.md).

## The problem

Nothing left a replica's disk. At the harder size that is about 480 GB a year, and a blackout that filled the disks left the operator nothing to do but add more.

## The two stores

| Option | Outcome |
|---|---|
| Both stores get a shelf of pinned files, beside the vault's snapshots | Not built. It is symmetric, but the vault would hold the history twice, or manifests, restores, backups and carrying would all need a second kind of file |
| The archive is a second vault | Not built. It would need a second shipper, uploader and pruner, and a second check for old disks |
| The vault stays as it is, and the archive has one object for each extent | Chosen. The vault's snapshots go on listing the files that have left, and an upload reads nothing that its base has. The archive has no manifest, no lineage and no pruner |

Mending then needed almost no code. A read of an archived file asks one store and then the other. So the vault's uploader mends the vault by reading the replica's files as it always did, and the archive's scrub does the same. A new store is only a store with much damage.

## What says that a file has left

| Option | Outcome |
|---|---|
| A list in each replica's folder | Not built. A rebuilt replica or a restore would fetch the whole history onto a disk that is too small |
| The ledger's state alone | Not built. A fetch and a restore must know before any ledger is open |
| The log permits, and the snapshot records | Chosen. One byte for each file travels with every transfer, vault and backup. A verification forces a snapshot, since a full disk takes no payments and so cuts none for hours |

A mark includes the lineage. Otherwise a restore from a backup, after both stores were lost, would replay old verifications and delete the files that it had just copied.

The leader decides for all replicas, so a file is either on every disk or on none, and there is no third state to test.

## Reads

| Option | Outcome |
|---|---|
| Fill extents into the file, and punch them out again | Not built. The simulator's file system can't punch holes, and a backup may have the file open |
| A cache of whole extents | Not built. A statement begins again after each miss, so a page whose 1,000 rows lie in as many extents would need 2 GB at once |
| One file of 64 KiB pages, with a second chance for those that were read | Chosen. That page needs about 64 MB. Each page has a sum in memory, so the cache is never synced, and damage to it is a miss |

Every open file now has a guard, since any may leave while it is open. That costs a read lock for each read, and was not measured by itself.

## What failed on the way

- **An outpost stopped for good** in one of the first 30 storms. A command needed more archived data than the cache held. Each replica closed, fetched, started again, and had lost the first extent by the time it had the last.
  With files that are only being filled in, the fill had always ended that. Pages that a command has missed are now held until the next snapshot, even beyond the cache's size.
  Stack traces showed that an advice can reach back into cold segments. That is rare, but on a bounded disk it needs a store to answer.
- **A lost vault could not be replaced.** The first test on real processes found it. The leader's failure to verify a batch counted as trouble with the archive, so `vault create` saw no good store. The two are now reported apart.
- Four storms failed because the simulator read the whole history in one call, which no cache of eight extents can serve. Seven later ones did so for its details. On bounded disks it now pages, as a client does.

## Measured

These figures are rough. They are from one run of `bench age --small-files --sizes 3000000,9000000 --payments 1000000 --rate 20 --disk "128 MiB"`, on three cores of a busy machine, with both stores in folders. Every answer was checked. No run on a quiet machine was made.

| | 3.5 million payments | 10.1 million |
|---|---|---|
| Files kept; archived, MB | 84; 34 | 73; 268 |
| The whole data folder, of which the log, MB | 149; 56 | 143; 60 |
| A wiped replica votes; has all that it keeps, s | 1.9; 2.2 | 1.1; 1.3 |
| A restored outpost takes a payment, s | 1.8 | 2.3 |
| An old key's retry, median and p99, ms | 4.2; 12 | 2.1; 51 |
| Payments' p99 while files leave; at rest, ms | 2.4; 5.5 | 21; 25 |
| `verify`; resumed, s | 1.0; 0.1 | 4.6; 2.3 |

The folder stopped growing, but **it was 6 to 11% over its bound of 134 MB**. The log does not shrink with the bound, and took more than its quarter. That is why a real network's least bound is 16 GiB, which no run has reached.
The resumed `verify` grew, and that was not traced. The p99s mostly show the machine's other load.

## Limits

- An archived table is never merged, so keys from long ago leave more tables to search.
- The index of references is in no snapshot, so it never leaves. A rebuilt replica reads all archived details once to make it.
- A read that needs more pages than the cache has never ends, and fails after a minute. The least cache is 2 GiB, or 16 MiB while the disk is nearly full. A smaller page of rows then works.
- Files never come back, and nothing is ever deleted from an archive.
- `backup create` reads every archived file again each time, and `backup compare` copies them all.
- The alarm lasts for a whole pass after one bad extent. At 100 MB/s that is three hours for each TB *calc*.

## Review

Another model reviewed this.

| Fault | Fix |
|---|---|
| A table that one replica had merged, and that had left the others, was left out of a new archive if that replica led. The checker excused it | The log describes each verified table, and both stores go by that. The excuse is gone |
| Advices read archived segments: a new draft reached back to an old base, and a leader with no reports read its stream's first entry. Twelve storms closed replicas about 35 times for those | A replicated horizon, which only rises, bounds both what is cold and what an advice reads |
| After any restore of an outpost, a capture for one of its accounts read that account's opening. Openings are the first to leave | The stamps settle it for an account from before the restore. Later ones are a known issue |
| A restore tried the first 16 files, which an old copy of a store is sure to have | A store must list every file that is left out |
| A storm ended with damage in the vault unfound, a minute after other damage had been found there | After damage, the vault is read through at 32 MB/s, where it was 2 |

Two other cures for the tables were weighed and not built. Merges could wait for the log, but replicas merge at their own pace, so one may be ahead of any pin. Every snapshot could list the merged table as archived, but a slow replica may be writing a file of that name.

The simulator's paging was no fault in the product: clients page too, and each row is still checked. It does hide the limit on a read that needs more than the cache.
The simulator's one-block segments still make training read cold blocks, so its storms can't require that no replica closes.

**Details could leave the disk before their parcels had been delivered.** The link then needed a store to send them, and in one storm they never arrived. The leader now pins a file of details only once every destination has reported
the parcels that had been made when it first saw that file. So a blackout's details stay on disk, as its entries do. Making such a file hot was weighed too, but the log keeps no lower bound on a destination's pages that only rises.
A destination that is restored can still ask for parcels that have left, and those then come through the cache. The same storm then never ended for another reason. A feed's page with late details needed more than the cache held, so each try evicted what the last had fetched. Asking one replica only, or for 100 rows in place of 500, didn't help.
A feed with details now halves a page that misses archived data, down to one row. Halving only for a reader that is owed details was not enough. The model that fixed these two had no second reader.

## A second review

A third model did this, on real processes and four cores. Its figures are rough, and from one run each.

One network was founded by 09e19816, and Mars made 18 million payments there. Mars was then upgraded and bounded in the dark, had a replica wiped, and was restored from its vault while Ceres still ran the old release.
The old Ceres was then restored from its peers, over Mars's link alone, which stayed 90 to 100% busy with archived segments. A newcomer took 24 million entries from a copy of Mars's vault, once Ceres had been upgraded.
About 1,200 old keys were sent again after each step and gave their first ids, and `verify` passed.

| Fault | Cause | Fix |
|---|---|---|
| **Retries of old keys closed the leader and a follower,** and moved the lead | They warmed an archived table's filters. The store then loaded those in the background, and took the miss for its own failure. Every replica applies the same retries, so by reading, all would have stayed closed with no store in reach | A filter or a chapter that is cold stays on disk. `keys.TestRetriesOfArchivedKeysDoNotFailTheStore` failed first |
| The folder passed its bound | The log's sizes didn't follow the bound | They do, below 16 GiB |
| By reading, a real network could pass its bound by far more | Shards, sheaves and relayed parcels went only by the disk's free space, and may take 18 GiB with one link. The index of references was not counted | The links borrow only what the bound leaves, and the index counts as kept. Only the arithmetic has a test |
| **No details left in a blackout,** however old, if the leader or the bound was new | The watch above could only wait for all parcels so far | The log's index says which file has each destination's first undelivered record, so the watch is gone. `sim.TestOnlyDeliveredDetailsLeaveInABlackout` failed first, and now exactly the 136 delivered files of 188 leave |

The benchmark above, with its bound of 134 MB:

| MB, at 3 and at 9 million payments | Before | After |
|---|---|---|
| The data folder | 139; 137 | 94; 94 |
| The log | 59; 52 | 13; 13 |
| The most that a look every 2 s found, outside the bulk loads and the wait after them | Not taken | 121 |
| The most in a bulk load, at 300,000 payments a second | 236 | 221 |

**A bulk load still outruns a small bound,** since a file leaves only after the vault's next snapshot and a reading back, which take 10 to 40 s. At 4,000 payments a second with details, that is 20 MB.
The resumed `verify` took 3.8 s before and 0.08 s after. That was not traced.

The halving of a feed's page is right: a try changes nothing, and a short page never means the end. The narrowed known-issue test for captures is sound, since the case that it dropped now has a passing test.

Left: spare files of the log keep their size when a bound is added later, which is at most 256 MiB. A merge that begins between a snapshot's cut and a table's leaving would still close one replica once.
Once, a full file of details had not left 40 s after its load, and the network was deleted before that was traced. In two more tries such files left within 40 s.

Not tried: a moved outpost, a bound of 16 GiB, and the lock's cost to a catch-up.
