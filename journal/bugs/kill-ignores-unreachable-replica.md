# "Kill the leader" took the majority without asking

**Found by** a model that tested the console as staff.

**How it showed.** With one replica paused or isolated, one press stopped the outpost.

**Cause.** The button asked first only if a replica had no process.

**Fix.** It counts on a replica only if that votes, and can complete a read now. "Restart replicas" no longer claims that all are running.

**Wrong guess.** The first fix asked for each replica's status. That takes a while to show a cut, so a replica that was isolated a moment ago still counted.

**Test.** `console.TestAKillAsksFirstWhileAReplicaRunsAndCannotVote`, and `lab.TestAReplicaDoesNotCountAsAVoterFromTheMomentOfItsCut`, which failed with the first fix.

**Cost.** The question takes 2 s if a replica is paused or cut off.
