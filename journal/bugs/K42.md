# K42: three stops around changes of size and restores

**Found by** models that wrote and tested those features, and noted the stops in the journal. Each is shown by a test of the Raft group on simulated time, which failed before its fix.

## A removed replica that still ran kept the next holder of its slot from joining

**Cause.** A peer ignores a second process of a slot unless it repeats the peer's own run. The old process had learnt that run before it lost the slot's address, and went on repeating it. So the two displaced each other, and the newcomer's request never lasted three ticks. A replaced replica that was never stopped did the same.

**Fix.** To displace another, a process must also say that it hears the peer now. What an ignored process says of its disk and clock is ignored too.

**Test.** `TestAProcessThatStillRunsDoesNotBlockTheNextInItsSlot`. **Cost.** None.

## A restored outpost of even size needed all its replicas

**Cause.** A restore begins with one voter, and serves once any majority of the voters is a majority of the slots. Of four that takes four voters, and only a replica that ran could become one. The test showed that five needed four, and seven six.

**Fix.** Once a majority of the slots votes, the leader exchanges each learner that is down for a voter with a new id that nobody holds. That is the state of a group in which a voter has lost its disk, and the late replica joins as such a one does. A restored replica still waits to hear all its peers unless an operator vouches, as [after any reboot](K39.md).

**Test.** `TestARestoredGroupServesWithAMajorityAndNoFewer`, for two to seven replicas. **Cost.** None. The entry is one that the fifth release reads.

## A replica that needed a second `set-aside` folder exited

**Cause and fix.** The folder had one name. Further ones are now numbered. The alarm names each in turn, and a restore reads them all.

**Test.** `TestAMoveAsideOutlastsAPowerCutAndReplacesNoEarlierOne` required the exit, and now requires that both copies are kept. **Cost.** Each copy takes disk space until an operator removes it. The fifth release doesn't see a numbered folder.
