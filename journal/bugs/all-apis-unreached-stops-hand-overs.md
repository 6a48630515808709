# If no replica could reach another's API, the lead could not be handed over

**Found by** a model that read [the check on API ports](leader-with-closed-api-port-stays.md). We showed it with simulated replicas, and not on real processes.

**How it showed.** A firewall lets clients in and keeps the replicas from each other's APIs. A leader that was stopped, or whose disk was slow, then found no successor. The same held once all certificates had expired.

**Cause.** Each replica counted as blocked, and a blocked one is nobody's successor.

**Fix.** Such a fault blocks a replica only if some other doesn't have it. All are still named.

**Test.** `raftgroup.TestAFaultThatAllReplicasHaveStopsNoHandOver` fails without it. **Cost.** None.
