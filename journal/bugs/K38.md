# K38: a replica that fell behind stayed out until it was wiped

**Found by** a model, in [the run of 20 million accounts](../harder-size.md#the-verified-run). A replica with 20 GB of data began to fetch a snapshot beside it, filled its disk, and stood aside for good.

**Cause.** A fetch always made a second copy. Once the disk was nearly full the log paused, which also stopped the fetch, and nothing freed either copy.

**Fix.** When a fetch learns the snapshot's size, and now and then while its log is paused, the replica works out whether the snapshot fits only without its own data. If so, and if the others are well, it rejoins.
That is the path of a damaged disk: it deletes nothing until the others have committed its removal, and then mends its own files in place. A rejoin now keeps the larger of its own files and a partial fetch, where it kept the fetch even if that was empty.

**Rejected.** Linking unchanged files into the new copy keeps the vote, but key tables can differ between replicas, and are most of the data. It would still need room for most of a second copy.

**Tests.** `raftgroup.TestALaggingReplicaNeedsNoRoomForTwoCopies` and `TestAReplicaWhoseDiskFillsDuringAFetchCatchesUp` fail without the fix. `TestALaggingReplicaKeepsDataThatItMustOrCanKeep` has the cases that must not rejoin.
On real processes, a replica with 331 MiB of data and 892 MiB free needed a snapshot of 606 MiB. The fifth release stood aside with 504 MiB free. This one voted again within 10 s.

**Cost.** Such a replica has no vote until it has caught up. It could acknowledge nothing in that time before, either. A disk that can't hold even one copy still fills, and raises the alarm `disk`.
