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

## What outlines alone can't see

- Entries that the fuller disk holds but doesn't know to be committed look like any deposed leader's tail. That matters only if the old disks were copied after the last commit that it knows of, which is under a second before it stopped.
- A folder whose snapshot file is itself damaged has no outline, and is rebuilt as before.
- Until an outpost is in format 5, its snapshots have no outline, since the previous release must read them. They show only their last term.
- Outlines keep every term that a replica of the group may need, and 256 more. A disk that was replaced longer ago than that is not judged.

## What a second model tried

All four cases let old disks overwrite an acknowledged payment, so they had rows in the README, and marked tests, until the rule below. To exit whenever a vouched leader would replace
a tail would end the first, but also stop a replica after most right vouches. We did not build that.

On real processes, two old disks were vouched for and took 2.7 million payments, past a snapshot and the log that they keep. The fuller replica then began a fetch, and exited with its snapshot untouched.
The restore refused to pick a side, and with the old disks' side discarded it replayed the fuller one's payments. That held with no vault, and with one that was unmounted meanwhile.

In the simulator, the replica that pruned earlier lineages was killed at seven points. The vault restored each time, at once or after a failover, and a later round finished the pruning.

## Across a leap, what is not proved is kept

Raft may replace a follower's entries because an elected leader has all that was committed. That fails only if the group went on without some disk, so that is the one fact to record.
A vouch now leaps at least 2^36 terms. So does a rebooted replica that takes part while a peer shows no disk and nobody leads: we found that an empty or damaged third replica lets two old disks go on with no vouch at all.
The term is in every message and log record, in every format, so nothing new is stored.

A replica whose last entry lies across a leap gives it up only if the group shows that entry, or a near later term, whose election settled it. Otherwise it rejoins, moves its data to `data/set-aside`, and raises an alarm.
One function decides that for an append, a snapshot and a rebuild. A short outline or an unreadable snapshot now proves nothing, where it used to object to nothing.

| Option | Verdict, by reasoning |
|---|---|
| Exit | A damaged replica with the longest log would need an operator after an ordinary power cut |
| Keep every tail that is replaced | Every deposed leader would cry wolf |
| Tell a vouch by its placement | A replica stores its peers' placements before it sees their logs, so a restart in between hides the vouch |
| **Set aside, across a leap** | Chosen. It is bounded at one folder, and a replica that needs a second exits |

It costs a full copy and a needless alarm if a vouch was right and the absent replica had the longest log. `backup compare` then lists entries that nobody was told of. That replica also needs a majority of the others to rejoin.
The previous release's vouch makes no leap, so by its terms it is an ordinary election, and the absent replica can still be overwritten. That stayed a known issue until [the next release](bugs/K4.md).
Setting aside every tail of that release would raise the alarm in ordinary rolling upgrades, and its placement can hide a vouch, as above. Neither was built. The marked test covers the decision alone, and does not run that release.
Two leaps from one old disk land near each other twice in a million times.

Seed 1213 of 1,500 found that two replicas which had each leapt could wait for ever, if one had missed the other's promotion. They now share commit indexes across a leap.

In the simulator, five cases end with a restore from the folder that was kept, which replays the payment. On real processes, `backup compare` wrote its three payments as a sheet.
