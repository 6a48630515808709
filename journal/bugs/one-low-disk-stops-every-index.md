# One low disk stopped the index of references at every replica

**Found by** a tester, a model. A search at a leader with plenty of room read all that had been paid since a follower's disk got low.

**Cause.** The index went by the outpost's fullest disk, though each replica has its own.

**Fix.** It goes by the replica's own disk. A replica that starts on a low disk still searches without its index until it has room.

**Test.** `sim.TestALowDiskStopsOnlyItsOwnIndexOfReferences`. **Cost.** None.
