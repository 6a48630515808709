# A restore that reads every copy

A model wrote this, and the code that it describes.

## The problem

`backup restore` took the one copy that it was given. With `--yes` it replaced a replica's own newer data, and the payments in that were lost. The runbook had the
operator compare terms and indexes by hand, and four entries in `bugs/` had argued that no fix exists. Each assumed that the restore sees one copy.

## What places a copy

| Option | Why not, or why |
|---|---|
| The Raft lineage, with its parent recorded in the vault | A backup of formats 1 to 4 has no `identity`, and a disk that never saw a vault has no parent. Every kind of copy would need its own rule |
| Dates, as the old warning did | A restored outpost's clock can be behind, and a restore that waits grows newer without gaining a payment |
| Replaying each copy | Exact, but it copies every file of every copy |
| Reading the snapshot and the log | Chosen. They show the life, the closings that cut the outpost, and whether one was accepted, in every format. The files are fetched for the winner alone |

One thing is not in old data: where a waiting restore began. The `Restore` command now records that. A waiting restore of an earlier release is refused beside any other copy.

`copies.Choose` is a pure function. Its tests draw each log as a string, and try the copies in many orders.

## Cases that changed the rule

- **The highest last term is not enough.** A leader that reached nobody has a higher term than a vault that ends at an older term's entry, which a third leader committed. So a copy must first contain every copy's committed head.
- **Old disks that were caught differ from the vault,** since they committed an election and a halt. Refusing there would have made every such restore need a flag. A side with no request after the parting is dropped.
- **Old disks can overtake the vault** while it is away, until no entry of the two logs overlaps. Terms and clock readings don't show that. The first version took the disks without a word, as
  `sim.TestARestoreRefusesOldDisksThatHaveOvertakenTheirVault` shows without the rule that mends it: a snapshot knows every mark that its vault may have. Without a vault such a fork is still not seen.
- **A waiting restore may hold the last copy of a lost peer's entries.** Only a replay counts those, so `Choose` asks for counts just when a waiting restore loses.
- **A gap in the vault** would have cost the whole vault if it counted as unreadable. What lies beyond the gap has a name of its own to discard, and needs none if another copy reaches as far.

`--from-peers` no longer means "use no copy". Refusing whenever a copy exists was considered, but then it would fail on every network that has a vault.

## The sheet

`bugs/known-j3-contradictory-backups.md` says that only hashes of keys are stored. That is wrong: the tables hold the text, and one scan maps it to entries.

- A key repeats a request only with the very same memo, and a spreadsheet changes or runs many memos. So all but plain words are escaped.
- The first version gave a row of an atomic batch the batch's key if the row had a payee name, since neither fingerprint can be recomputed. The row's own key would then have paid again. A trial by hand found it. Atomic batches are now left to their senders.
- An entry doesn't keep the payee name. A client that retries a named request after the sheet gets `key_reused`, with the sheet's payment as its first answer.

## Backups

A backup is a vault that a command writes, and `backup.toml` still says how far it must reach. Without that file a log that lost its last object would pass for an older backup.
An unmounted share is told by a missing parent folder, or by `/etc/fstab`. A replica also remembers the mount points that took its backups.
Nothing tells a first backup to a share that is in no table from one that is meant for the disk beneath, so that one stops and asks for `--on MOUNT`. A script that names its share is then safe on every run, which a flag that merely allowed the local disk would not give.
A folder that has a backup needs no flag, so existing scripts go on. Nor does an outpost on loopback, which is a trial. A share over a folder that has a backup already is therefore known only from the table or the record.

## What the runs found

The simulator destroys outposts under load and requires every answer that is a second old to stand. Its first version failed in 3 of 30 seeds, all with 300-row batches:
the simulator keeps 8 KiB of log behind a snapshot, less than such a load writes between two shipments, so the vault resumed from snapshots and had gaps. Production keeps 256 MiB.
That run now keeps 4 MiB. The run with faulty vaults keeps the 8 KiB.

It also showed that a vault has log before its first snapshot, for a fraction of a second after a founding. A restore then refuses, and says why.

## What a second model found

It had not written the code, and used it as an operator on real processes.

| Tried | Found | Now |
|---|---|---|
| A fork whose sides opened one number for two holders | The sheet had rows that paid and debited the wrong holder | A row is left out unless both accounts are open under their old names. That still paid a namesake, so an account is now known by its opening entry, and one that was opened again needs `--same-holder` |
| A revocation in the side that was given up | `backup compare` said nothing, since a revocation is no entry | It compares the tokens too, and says which may work again |
| A sheet with more than nine entries from Mars | `pay --file` refused it, since the reference `mars-10` is a date in French | References begin with `lost-` |
| A second loss 0.5 s after a restore | The vault had the new lineage's log and no snapshot of it, so the restore could only discard that log. The wait for that snapshot grows with the data, since every file is hashed | The log is read on top of the ancestor's snapshot. That must be at the very index where the log begins, so that one side of a fork is not taken for the other |
| `--discard vault` | The restore offered to compare only the data that it had kept, and the refusal's advice left `--keep-tokens` in | It names each copy that was given up, and says to leave that flag out |
| `backup compare vault` after two restores | "Has all its entries", although the first restore had given up eleven. A gap was passed over in silence too | It names the earlier lineages, which can be compared, and the gaps |
| An object that can't be read, in an old lineage | The only advice was to discard the whole vault | It names that lineage |
| A tmpfs as a share, in no table | Nothing could catch it once it was unmounted | The replica remembers it. Refusing every backup to the data's own disk was the other choice, but scripts that back up locally and then copy would break |

The random test's two changes were judged. The 4 MiB of kept log only scales the simulator to its load. The refusal in a life's first second hid the third row, which
is small only while the data is. It is now excused only while the vault has no snapshot at all. An outpost that was restored from a disk or a backup still needs a snapshot of its own,
and has the alarm `vault` until then.

These held: an upgrade from 6cd1a65 and then seven total losses in production mode, some in mid-closing, with a revoked token; and backups from alternating replicas
under 2.8 million payments, killed at random moments. Many of those runs wrote 46 to 146 MB of a 247 MB backup, most likely because each replica has its own key tables.

## A lineage whose log begins after its ancestor's snapshot

Seed 6 of `TestRandomRestoresFromVaults` lost an outpost again 0.2 s after its restore. Its vault had the ancestor's snapshot at 1194, and the new lineage's log only from 1204, since the restored replica
no longer had the entries between. The reader took only an inherited snapshot that the log followed directly, so it refused a healthy vault. It now bridges the gap with the ancestor's log, up to where the two part.

Another model read that change. A restore blanks changes of members, so an ancestor's object that overlapped the new log across one looked like a fork. The comparison now leaves those out.
It also left two leads. Both need ancestor's data in the vault that the restore didn't see, and a second loss before the first snapshot.

| Lead | Found | Now |
|---|---|---|
| A shipping mark in a disk's tail | Real. A restore puts its own mark before the tail, which moves every later entry up by one. In `sim.TestAMarkInADisksTailDoesNotMoveTheParting` the logs were the same up to 51, and the recorded parting was 54. A reader would have compared or joined the two logs past 51 | A mark in a tail changes nothing, so the parting is the last mark before it. An ancestor's object that goes on past the parting is read up to there, where it used to be left out |
| `layTail` listed the tails of the snapshot's lineage | It could not happen, since only backups have tails and only vaults record parents. The reader still did it when given both | It lists the tails of the lineage that it was asked for |

## A fuller replica that returns to old disks

Two replicas on old disks elect a leader, and halt once the vault shows them up. The third replica then returned, and Raft made it like them: by a snapshot, by a rebuild after
its digest was outvoted, or by appending their entries. A payment that the vault had not yet got was then on no disk. `sim.TestAFullerReplicaThatReturnsToOldDisksKeepsItsData` shows it.

| Option | Why not, or why |
|---|---|
| Set the data aside at every rebuild | It doubles the disk for each bad sector, a restore would refuse the damaged copy, and a snapshot or an append overwrites data with no rebuild |
| The returning replica stays out while a peer says that it has halted | A Raft message can arrive before the heartbeat that says so |
| A halted replica leaves Raft altogether | Its followers would not learn that the halt was committed |
| A halted leader sends entries only to replicas that have taken some from it, and admits nobody | Chosen. It needs no new message. A leader that has just started sends none until it has replayed its disk, since the halt may be there. A halted replica gives up no data either, since it may have served while the vault was away |

Before the halt, as while the vault is out of reach, only the logs can show the fork. A follower now exits if its leader's append differs from an entry that it has committed, in term or in command.
Old disks can go on for so long that the two logs no longer overlap. So it also exits if it is offered a snapshot that lacks one of its own shipping marks, which is the rule that a restore uses.
That missed a fork at an outpost with no vault, or with no mark between the two disks, and [outlines of terms](outlines.md) have replaced it.

## A snapshot that has overtaken the log

Seed 14 of `TestRandomRestoresFromVaults` lost an outpost three times in half a second. The second restore began from a snapshot one entry past the last mark. The new lineage recorded that mark as its parting,
so the third restore would not build on the snapshot, and refused a healthy vault. The last mark was only ever a lower bound. The ledger now notes the exact parting, which is just before the first command that the restore adds.

A second model read that change, and found the parting too late if an outpost's very first `Begin` lay in the tail. That is fixed. It would also be too late, as before, if a tail held both a restore and its `Begin`. We know of no way to make such a tail.
