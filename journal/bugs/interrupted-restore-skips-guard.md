# Ctrl-C made `backup restore --yes` skip its safety check

**Found by** a model that tested the operator's tools.

**How it showed.** One Ctrl-C while the backup was being read, and the command restored a replica of an outpost that was serving. `backup create` and `replica replace` went on in the same way.

**Cause.** The question "is any replica serving?" had two answers, and every failure to ask gave "no". `--yes` never looked at the context.

**Fix.** `servingReplica` has a third answer, an error. Only a failed dial, a time-out or a dropped connection counts as a replica that is down. An ended context or a failed handshake stops the command.
A majority that runs but isn't ready gets the time for an election, since that was another way to be told "no". `confirm` fails once the context has ended, and a restore looks again just before it replaces the data.

**Tests.** `cli.TestACommandWhoseCheckIsCutShortChangesNothing` and `cli.TestAReplicaThatCannotBeAskedIsNotTakenToBeDown`.

**Cost.** With expired certificates no backup is made until they are renewed or the replicas are stopped. With a majority running and none ready, both commands wait 10 s.
