# A move that said "Nothing was changed" had stopped a replica

**Found by** a tester, a model, on real processes under `up`.

**Cause.** The move stops surviving replicas in order to read their data, and left them stopped if it then refused.

**Fix.** It starts them again if its check of the copies, or its wait, fails.

**Test.** `cli.TestAMoveReadsWhatAnyReplicaHasSetAsideAndARefusalStopsNone`.

**Cost.** None.
