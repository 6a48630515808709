# The last holder drops merged keys when it rejoins

**Fixed.** A model found this by reading, and another reproduced it in the simulator.

**How it shows.** An outpost is restored from its vault, and its replicas serve while they fetch the cold files. One has fetched them all, and has merged some tables of keys that the others still lack.
The vault is then lost, and that replica must rejoin, as after damage to its snapshot. It installs the others' snapshot, which lists the tables from before the merge, and deletes the merged one.
Nobody then has those keys. A request that needs them is turned away, so nothing pays twice, but the alarm `history` never clears.

**Cause.** A replica that has only fallen behind knows that it may be the last holder, and waits. One that rejoins has no snapshot, so it looks like a wiped one.

**Fix.** The fault was older than the rejoin: the holder had deleted the tables from before the merge while no other replica had them. Until a majority has all of the history, a replica now hard-links each file that stops being cold under `retained/`, and all its files when it rejoins. It answers its peers and its own fill from there. A snapshot is also fetched from a holder whenever there is one.

| Option | Outcome |
|---|---|
| Keep its own tables under the others' snapshot | Not built. Its damaged snapshot no longer says what they hold, and the store of keys would need a second way to open |
| Set the folder aside | Not built. It loses nothing, but no command could use that folder, so the alarm would stay |
| Retain deleted files while any replica fills in | Rejected before, since a dead replica would fill the others' disks |
| Retain them until a majority has everything | Chosen. An outpost that serves reaches that state with no help from a dead replica |

**Test.** `sim.TestTheLastHolderKeepsMergedKeysWhenItRejoins`, which was expected to fail before.
