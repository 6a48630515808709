# A replica that died while it fetched old files stopped the vault's pruning

**Found by** a tester, a model. The vault had seven snapshots and no alarm.

**Cause.** The vault was pinned for any replica whose last hello lacked old files, however old that hello was.

**Fix.** The pin ends once the replica has been silent for 30 s, if a majority lacks nothing. Should it return and need a file that the others have replaced, it takes their snapshot, as it always has.

**Test.** `sim.TestAReplicaThatDiesWhileItFetchesStopsThePruningOnlyForAWhile`. **Cost.** None.
