# The last holder drops merged keys when it rejoins

**Open.** A model found this by reading, and another reproduced it in the simulator.

**How it shows.** An outpost is restored from its vault, and its replicas serve while they fetch the cold files. One has fetched them all, and has merged some tables of keys that the others still lack.
The vault is then lost, and that replica must rejoin, as after damage to its snapshot. It installs the others' snapshot, which lists the tables from before the merge, and deletes the merged one.
Nobody then has those keys. A request that needs them is turned away, so nothing pays twice, but the alarm `history` never clears.

**Cause.** A replica that has only fallen behind knows that it may be the last holder, and waits. One that rejoins has no snapshot, so it looks like a wiped one.

**What a fix needs.** Waiting is probably not enough, since a rejoin puts the old files where the next snapshot is fetched. The replica would have to keep its own tables under the others' snapshot, or set its folder aside.

**Test.** `sim.TestKnownIssueTheLastHolderDropsMergedKeysWhenItRejoins` is expected to fail.
