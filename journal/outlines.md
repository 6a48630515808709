# A replica gives up only what its group has

A model wrote this.

## The problem

Two replicas on old disks were vouched for, and ran on until their log no longer overlapped the third's. The third then returned, and took their snapshot. A payment that only it held was gone.
The earlier guard compared the vault's marks, so it needed a vault and a mark between the disks. Reading showed two more ways to the same loss. A rebuild emptied the folder with no comparison at all,
as when an empty disk had stood in for the fuller one meanwhile. And a restore that was given both sides silently took the one with the later term, which the first test of the fix ran into.

## The rule

Each snapshot outlines its log: for each term, the last index and a checksum of the first command. One process writes a term, so equal spans mean equal logs.
A replica compares outlines before it installs a snapshot or empties its folder, and exits if they differ. A restore compares them too, and asks the operator to choose.

| Option | Verdict |
|---|---|
| Set the data aside after any vouch that the disk has not seen | By reasoning: most vouches are right, so it would double the disk and cry wolf, and the outpost would still not know of a fork |
| Each leader commits a random name for its term | By reasoning: exact, but the previous release can't apply such an entry, and it adds a command to each failover |
| Terms and indexes alone | Old disks elect the same term at the same index if they were copied while the outpost was stopped, which is the usual way to copy them |
| **Terms, indexes and each term's first command; a vouch skips a random number of terms** | Chosen. It costs nothing for each entry, since the outline is read from the log at each snapshot |

## What it can't see

- Entries that the fuller disk holds but doesn't know to be committed look like any deposed leader's tail. That matters only if the old disks were copied after the last commit that it knows of, which is under a second before it stopped.
- A folder whose snapshot file is itself damaged has no outline, and is rebuilt as before.
- Until an outpost is in format 5, its snapshots have no outline, since the previous release must read them. They show only their last term.
- Outlines keep every term that a replica of the group may need, and 256 more. A disk that was replaced longer ago than that is not judged.

## What a second model tried

All four cases let old disks overwrite an acknowledged payment, so they now have rows in the README, and marked tests. To exit whenever a vouched leader would replace
a tail would end the first, but also stop a replica after most right vouches. We did not build that.

On real processes, two old disks were vouched for and took 2.7 million payments, past a snapshot and the log that they keep. The fuller replica then began a fetch, and exited with its snapshot untouched.
The restore refused to pick a side, and with the old disks' side discarded it replayed the fuller one's payments. That held with no vault, and with one that was unmounted meanwhile.

In the simulator, the replica that pruned earlier lineages was killed at seven points. The vault restored each time, at once or after a failover, and a later round finished the pruning.
