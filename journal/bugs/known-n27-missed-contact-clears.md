# `MeridianContactMissed` cleared when a follower restarted

**Found** in the project's own notes, and shown on real processes by a model.

**Cause.** Each replica counted a link's silence from its own start, and the alert takes the least of them. It can't take the most, since a link may reach only one replica.

**Fix.** Heartbeats carry when each link was last heard by any replica, so a restarted one learns it again. A replica that has no majority or no plan yet gives no figure, in place of 0.
Passing on the longest silence was the first idea. It would have taught a restarted leader the silence of a follower that the link never reaches.

**Test.** `TestAMissedPassOutlastsARestartOfEveryReplicaInTurn` failed before.

**Cost.** Up to 20 bytes a heartbeat for each outpost, while there is a plan. `meridian_contact_missed_seconds` is absent for a link that no plan speaks for.
If all of an outpost's replicas are down at once, the count starts again: nobody knows what came meanwhile. `MeridianFinalityStalled` still fires then.
