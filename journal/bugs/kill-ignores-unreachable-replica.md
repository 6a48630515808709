# "Kill the leader" took the majority without asking

**Found by** a model that tested the console as staff.

**How it showed.** With one replica paused or isolated, one press stopped the outpost.

**Cause.** The button asked first only if a replica had no process.

**Fix.** It asks every replica, and counts on one only if that says that it votes in a majority and no leader says otherwise. "Restart replicas" no
longer claims that all are running.

**Test.** `console.TestAKillAsksFirstWhileAReplicaRunsAndCannotVote`.

**Cost.** The question takes 2 s if a replica is paused. A replica that was isolated a moment ago, which nobody has noticed yet, still counts as a
voter.
