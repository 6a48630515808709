# A repeated move forgot the last disk, which the first had set aside

**Found by** a tester, a model, on real processes, by the same steps as [repeated-move-forgets-old-vault](repeated-move-forgets-old-vault.md).

**Cause.** A move read the other replicas' data, but not what had been set aside there. It also set data aside under a name that no restore looked for.

**Fix.** It sets data aside as a restore does, and one list says where any replica's folder may have data.

**Test.** `cli.TestAMoveReadsWhatAnyReplicaHasSetAsideAndARefusalStopsNone`.

**Cost.** None.
