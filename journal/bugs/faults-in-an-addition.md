# Three faults while a replica was being added

**Found by** a model, which ran 106 of the simulator's fault cases again on two other shapes of group. In one, the replicas had the numbers 2, 4 and 5. In the other, a fourth replica had been admitted and was kept from its data. None was shown on real processes.

The gaps broke nothing. Two cases have no group of three, and four could not set their fault up in one shape or both. The addition showed these.

## Two old disks served beside a replica that had been cut off

Two of three replicas came back on old disks while the vault was out of reach. They took a payment, and the ones that they had forgotten were lost.

**Cause.** A replica that stayed up speaks for its rebooted peers, unless those make a majority. During a change of size, that test asked for a majority both with and without the new replica. That is the careful way to count backers, but the careless way to count a danger: two of four were too few, although two of three could commit.

**Fix.** A majority by either count is a cold start. **Cost.** Such a start waits for the vault, as it does at other times.

## A replica with a bad sector was never rebuilt

**Cause.** A replica that can't open its folder counted the replicas in its network file, the new one included. It waited for three well voters, and the new one's vote waited for it.

**Fix.** Such a replica counts as its current peers do. **Cost.** None.

## A replica that was copying its data raised the alarm `vault`

The alarm said that its disks may be old, paged, and hid any real fault of the vault. A long rebuild did the same.

**Cause and fix.** Its peers clear it only once it has their log. The alarm now passes over learners. **Cost.** None.

**Test.** `sim.TestFaultsOnOtherShapes` runs 23 of the cases on both shapes. Under `adding`, `TestAReplicaThatWasCutOffDoesNotSpeakForTwoOldDisks`, `TestABadSectorIsRebuilt` and `TestAFollowerThatCantReachTheVaultIsNamed` failed before the fixes.
