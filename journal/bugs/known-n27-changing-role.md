# `MeridianReplicaNotVoting` never fired for a replica that kept exiting

A known issue, which a model showed on real processes. See [cut-off-replica-no-alert](cut-off-replica-no-alert.md).
