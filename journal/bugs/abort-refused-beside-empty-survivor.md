# `--abort` was refused beside a survivor with an empty disk

**Found by** a tester, a model. Three sound replicas of four served nothing, and the message advised a restore.

**Cause.** An abort first vouched for all the survivors, as a takeover does, and that fails for one that is rejoining.

**Fix.** An abort goes to each survivor that has its data, one after the other, and names the rest. It asks for a vouch only if that survivor turns out to need one.

**Test.** `members.TestAnAbortReachesEachSurvivorThatCanTakeIt`. **Cost.** None.
