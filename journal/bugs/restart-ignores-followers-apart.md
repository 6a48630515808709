# `replica restart` went ahead under alarms that said it would cost the majority

**Found by** a model that tested the runbook in production mode, as two cases.

**How it showed.** With a firewall between the two followers, a rolling restart stopped payments for as long as the leader was down.
And within a minute of a wrong `tls.pem`, it stopped a replica that could not start again, although the `certificates` alarm named the file.

**Cause.** The command picked one reason out of the replica's sickness, by its text. That reason came from a scrub that ran once a minute, and at once only for the network file.

**Fix.** The replica says for itself what puts a restart at risk, in `restart_risk`: it could not start again, its certificate is unusable or has expired, or it doesn't hear a peer.
The scrub runs whenever a file that a start needs has changed, which replaces the special case for the network file.

**Tests.** `cli.TestARestartWaitsUntilAReplicaCanBeSpared` has the new cases, and `service.TestAChangedFileIsSoonARiskToARestart` fails if the scrub waits for its minute. Both scripts hold.

**Cost.** Five `stat` calls four times a second. The command takes 10 s to refuse, since a replica that has just started may not hear a peer for a moment. A replica of an earlier release reports no risk.
