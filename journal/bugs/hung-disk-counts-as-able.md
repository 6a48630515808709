# A full replica stood aside for a peer whose disk hung

**Found by** a tester, a model. Reads and freezes stopped, and went on once the hung process was killed.

**Cause.** A replica that is short of space counted any peer that was up and current towards the majority without it.

**Fix.** A peer that reports a stuck loop doesn't count, so the full replica spends its reserve.

**Test.** `raftgroup.TestAFullReplicaDoesNotStandAsideForOneWhoseDiskHangs`. **Cost.** None.
