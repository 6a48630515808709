# A vault's shards

A model wrote this. It is part of R28.

## The problem

Each snapshot added a small extent to every growing file, and none was ever merged. The manifest listed them all, and failed at 128 MiB. Each snapshot read that manifest four times, and listed the whole vault two or three times.
An upload by another replica read all of its files again.

## Options

| Option | Outcome |
|---|---|
| Extents of 32 MiB | Not built. It is eight times fewer lines, and eight times the memory and the cost of a cold read |
| Lists of old files in the order of their age | Not built. That bounds the manifest, but pruning and the search for missing objects would still list everything, since a name can't say which list has it |
| Prune only what a deleted manifest names, with no listing | Not built. A crash while pruning would leave objects behind for good |
| 256 shards by the hash of a file's name, each with a folder and a list | Chosen. Every job can take one shard at a time, in a bucket and in a folder |

Small extents stay in the old folder, so a small vault is listed and checked as before. A vault of an earlier format is just one in which nothing has settled yet.

A merge sends bytes that the running checksum has already passed over. So it checks them against the hashes of the extents that it replaces, or else damage on the replica would replace a sound copy.

Shards are used only for a snapshot that has sums for its extents. That already means format 7, so no second gate was needed. Such a manifest has version 2, because the previous release would ignore `settled` and prune what it lists.

## What it costs

A growing file's bytes are sent up to five times, by calculation, and a file that settles sends its loose end once more. The log is still the larger part.
An extent that is missing from a shard is found when that shard's turn comes, which is one for each survey. It used to be found at the next survey.
Both kept snapshots share a shard's list, as they share its extents. The read-back finds a damaged list, and the files are then read and listed again.

## What failed on the way

The first reader of parts took the lineage 0 for "no parent". An outpost in the simulator has that lineage, so it could not mend from its vault.
The simulator counted the bytes sent by their folder, so merges into shards at first went uncounted. It now counts them as files, and its limits are unchanged.
