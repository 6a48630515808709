# Two runs of `vault create` replaced both stores

A model that tested operators' tools found this, and another model fixed it. An operator moved the vault of a bounded outpost and then its archive, with no restart in between. Both runs passed, and no archived file could be read.

**Cause.** The store that was to stay was judged by the running replicas' alarms, which are of the stores that they started with.

**Fix.** The command also asks the store that is to stay. A vault must have a snapshot, an archive must not be empty, and either must list every file that has left a replica's disk on this machine.

**Test.** `backup.TestAStoreThatIsStillEmptyDoesNotLetTheOtherBeReplaced`.

**Cost.** Making a new store lists the other.
