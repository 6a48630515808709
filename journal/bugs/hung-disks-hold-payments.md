# With no majority of working disks, the leader held payments for ever

**Found by** a tester, which was a model. With one follower down and the other's fsync hung, a payment got no answer in 30 s, and `/readyz` passed.

**Cause.** A follower with a hung disk still answers heartbeats, and the limit of 1.5 s began only once a command was applied.

**Fix and cost.** The leader watches its commits: see [mtu-black-hole-leader-stays.md](mtu-black-hole-leader-stays.md). Its heartbeats tell the followers, so that they aren't ready either.

**Test.** `TestHungDisksTurnProposalsAway`, also with the leader's own disk hung.
