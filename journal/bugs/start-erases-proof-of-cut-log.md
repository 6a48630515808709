# A start erased the proof that a last disk lacked the end of its log

**Found by** a model that tested [the fix for such disks](last-disk-lacks-end-of-log.md), on real processes.

**How it showed.** The survivor started at boot, and waited for its peers. Its backup and its restore then said nothing, and 50 of 50 acknowledged payments were gone.

**Cause.** A start wrote the record of the log's end afresh, without reading it.

**Fix.** A start makes the same check as a copy. A log that fails it is damaged, so the replica rejoins if it can, and leaves its folder as it is until then.

**Test.** `raftgroup.TestALastDiskThatLacksTheEndOfItsLogIsRefused` now starts the replica first, and failed without this. The tester's script holds.

**Cost.** Replicas whose disks all dropped synced writes in a power cut used to go on without them. They now stop, and say so.
