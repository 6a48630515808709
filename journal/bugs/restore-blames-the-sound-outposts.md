# Beside an outpost that had missed a join, a restore blamed the sound outposts

**Found by** a tester, a model, on real processes. The fifth release gives the same alarm.

**How it showed.** Juno had missed Vesta's join under the fifth release, and said so after the upgrade. Before Juno was restored, Vesta lost its disks and was restored from its vault.
Vesta's alarm said that the final histories of Earth and Mars contradicted the others. Restoring those two, as it asked, lost a payment of Vesta that had been final at three outposts.

**Cause.** As in [the restore that dropped a newcomer's payments](restore-drops-overlooked-outposts-payments.md), the closer cut Vesta's stream at 0 to fit Juno's history. It then named every outpost that had made more of that stream final.

**Fix and cost.** The same. The closing stops before it chooses a cut, and names Juno.

**Test.** `closing.TestAClosingStopsForASurvivorThatMissedTheLostOutpostsJoin`, "another has made them final", which names the sound outpost without the fix. The tester's script holds.
