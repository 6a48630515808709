# `replica add` gave up when a replica briefly had no majority

**Found by** a model, when `cli.TestProductionAddAndRemoveReplicas` failed on four crowded cores. The command got `no_majority`, and exited with 3.

**Cause.** `replica add` and `replica remove` made one attempt to give each replica the new list.

**Fix.** They repeat that call while the answer is `no_majority`. The call only sets the list, so a repeat does no harm.

**Test.** `cli.TestAResizeWaitsForAReplicaThatHasNoMajorityForAMoment`.

**Cost.** If the majority stays away, the command fails about 10 s later.
