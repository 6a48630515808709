# With one low disk, adding a replica refused every payment

**Found by** a tester, a model. One disk of three had 900 MiB free, and `replica add` made every payment `disk_full` until the newcomer had its copy.

**Cause.** `diskSpace.update` took its figures from the voters, but the size of a majority from all replicas, the newcomer included.

**Fix.** The majority is that of the replicas that Raft counts. A newcomer gains its vote a heartbeat before it says so, and the refusals would have come back for that moment. So a learner's room counts once the log gives it a vote.

**Test.** `sim.TestOneLowDiskRefusesNoPaymentWhileAReplicaIsAdded` pays without a pause through the whole addition, and fails without the fix.

**Cost.** None.
