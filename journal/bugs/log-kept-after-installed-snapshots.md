# A follower that installed snapshots never freed its old log

**Found by** a tester, which was a model. After 16 rounds of being cut off, a follower's log had 5.3 GB.

**Cause.** Segments were freed only after a replica had saved a snapshot of its own.

**Fix.** They are also freed whenever the folder is opened, which an installation ends with.

**Test.** `TestInstalledSnapshotFreesTheLog`. **Cost.** None.
