# A move took an empty vault for the whole

A model that tested an operator's life found this, and another model fixed it. A site was lost after its network files had named a new vault, and before its replicas had restarted. `outpost move` read the empty vault, and dropped all that the old one had.

**Cause.** A vault with no lineage added no copy and no refusal. No alarm compared the file with the store in use. A bucket could not be named as a copy.

**Fix.** An empty vault has not answered, as in a cold start. A restore or a move refuses it, unless it is discarded or another vault has the outpost's data. A copy may be an `s3://` vault.
A replica whose file has named another vault since its start raises the alarm. The move's test for a dark outpost watches every vault that it has read.

**Tests.** `cli.TestAnEmptyVaultHasNotAnsweredARestoreOrAMove`, `cli.TestABucketCanBeNamedAsACopyAndIsNotGivenUpWhileItIsAway` and `sim.TestAReplicaThatShipsToAnotherVaultThanItsFileNamesIsAnAlarm`.

**Cost.** A restore from a backup into a vault that has just been made needs `--discard vault`. So does one of an outpost that never ran.
