# A volume could drop out of both stores

**Found by** a tester, a model, by reading. It was not seen in a run.

**Cause.** Volumes are written in the background, so a replica may have yet to write one that has left the others. Its uploads then omit the volume, the vault prunes it, and a new archive under its lead is called whole without it.

**Fix.** The log describes verified volumes, as it does tables of keys, and both stores go by that. The release before handles those descriptions alike, so the format stays.

**Test.** `vault.TestTheLogDescribesTheFilesThatAReplicaMayNotList`. What follows from a description is in `sim.TestATableThatOneReplicaHasMergedStaysInBothStores`. **Cost.** Some tens of bytes of state for each archived volume.
