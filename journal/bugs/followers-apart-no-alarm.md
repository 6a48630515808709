# Two followers that couldn't reach each other looked healthy

**Found by** a tester, which was a model. One follower lacked the other's new address. Nothing warned of it, and the leader's death stopped the outpost.

**Cause.** No replica knew whom the others hear.

**Fix.** Heartbeats say so. A replica that for 3 s has not heard one which another hears is named as sick, in `status`, the metrics and `slow_replica`.

**Test.** `TestFollowersThatAreCutFromEachOtherAreNamed`. **Cost.** A byte in each heartbeat.
