# A replica that was cut off, or kept exiting, raised no alert

**Found by** a model that tested the operator's tools, and a known issue.

**Cause.** `MeridianReplicaNotVoting` listed three roles, and a replica that is cut off is a candidate. The role was also one of the alert's labels, so each change of it began the 15 minutes again.

**Fix.** The rule names the two roles that vote, also fires for a replica with no majority, and keeps only the replica's own labels.

**Test.** `cli.TestAlertsFire`, with promtool.

**Cost.** The alert no longer has the labels `role` and `job`. An outpost with no majority for 15 minutes raises it for each replica.
