# `replica restart` stopped a replica that could not start again

**Found by** a model that tested the scrub of a replica's folder.

**Cause.** [The guard](rolling-restart-ignores-full-disk.md) didn't read what the scrub had found.

**Fix.** It stops while any replica could not start again. Other sickness doesn't stop it, since a restart may be the cure.

**Test.** `cli.TestARestartWaitsUntilAReplicaCanBeSpared`.

**Cost.** None.
