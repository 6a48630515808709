# A sound vault was called emptied, and its outpost served nothing

**Found** by seed 214 of `sim.TestFailingVaults`, once new faults had changed its run. A model traced it. By reading, 46dfa334 has the same fault.

**How it showed.** A vault was full from the start, so it had no snapshot. A rebuilt replica became the leader, lacked the log that the vault needed, and skipped ahead. After a cold start the outpost then waited for a vouch.

**Cause.** Skipping sets both `From` and `Confirmed`, which says that the vault has an empty range of the log. The check for an emptied vault read `Confirmed` alone as something that the vault had once had.

**Wrong guess.** We took it for [Q107](Q107.md), and meant to widen the storm's vouch. But no object had been damaged.

**Fix.** After a skip with nothing sent since, the vault need only have the lineage's record and any snapshot after the genesis that the state lists.

**Test.** `vault.TestAVaultIsNotCalledEmptiedForLogThatItWasNeverSent`, and that seed.

**Cost.** In that state, a vault that has lost all its log but not the lineage's record is no longer noticed. A second model, which read the fix, gave the case: copies of most disks are taken in that state, the vault later loses all its log and snapshots, and the copies are put back. They then serve without the later payments. A vault that was wholly emptied counts too, if a running leader has written the record again.
