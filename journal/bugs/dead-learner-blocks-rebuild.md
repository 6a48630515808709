# Of five replicas, one that died while it rebuilt kept every other from rebuilding

**Found by** a tester, which was a model. A second replica that was replaced never joined, and a third failure then stopped the outpost with three machines up.

**Cause.** A voter was removed only while all slots were voters, since a majority of three would be two disks. A dead learner is never promoted.

**Fix.** While the learner is down, the leader exchanges the old id for the new one as a voter. That leaves four voters and a quorum of three. It needs no joint change: with an even number of voters, a majority before
and a majority after each hold two of the three that stay. The new voter is empty, but the one that it replaces was gone anyway.

**Test.** `TestDeadLearnerDoesNotBlockAnotherRebuild`, for five and seven, which also checks that no fewer than a majority of the slots serves. **Cost.** None.
