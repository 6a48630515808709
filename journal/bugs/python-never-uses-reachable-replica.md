# The Python client never paid through the one replica that it could reach

**Found** by a tester, a model. The client was given a follower, and its packets to the other four replicas were dropped. Every payment failed after 30 s, while the command line paid. The last release does the same.

**Cause.** After the leader failed, the client tried every other replica in turn, with doubling patience. By the time it was back at the follower, the leader was no longer shunned, so the follower's answer sent it there again.

**Fix.** When a leader fails, the client goes back to the replica that named it, which forwards the call. The TypeScript client had the same rule, and has the same fix.

**Not taken.** Leaving a replica sooner if it can't be connected to would still cost a round of all replicas: 18 s with five, by calculation.

**Tests.** "A failed leader gives way to the replica that named it", in both clients. Both failed before.

**Cost.** While the leader stays out of reach, one call in every ten seconds first waits two seconds for it.
