# A backup ended early if the log's last segment was reused as it was read

**Found by** a model that ran `raftgroup.TestBackupOutlastsTheReplicaMovingOn` with other seeds. In an outpost of one replica, a copy was sound but nine entries short. It was never seen on real processes.

**Cause.** A reader takes a segment's salt from its header, and then reads its records. If the replica recycles the file in between, the records have another salt, and the log seems to end there.
That is noticed if a later segment has records, or by `state-of-log`, which an outpost of one doesn't keep. The replica must save a snapshot and drop all that the reader had listed, so the reader has to be held up for long.

**Could such a backup be accepted?** Not while the outpost answers: `backup create` refuses a copy that ends before what was committed. If no majority answers, it has nothing to compare with.
A replica that was writing all the same, as behind a closed API port, could then give a copy that was dated by its own end, and lacked entries that had reached the disk.

**Fix.** A reader checks at the end that the last segment which gave it records still has its name. A segment is renamed before it is reused, and the oldest go first, so that covers all later ones. Otherwise the copy starts over.

**Tests.** That test failed in 2 of 80 runs with 40 seeds, and passes all with the fix. It now has those two. `folder.TestACopyThatEndsBeforeWhatWasCommittedIsRefused` is new, and fails with the comparison taken out.

**Cost.** One `stat` for each reading of a log by a tool. A replica's own reads and writes are unchanged.
