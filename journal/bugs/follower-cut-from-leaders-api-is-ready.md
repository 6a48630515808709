# A follower that could not reach the leader's API said that it was ready

**Found by** a tester, which was a model. Every payment at that follower failed, while `/readyz` gave 200 and no alarm was up.

**Cause.** Each replica knew whose API it could not reach, but that counted only against the other end, and only if all agreed.

**Fix.** Such a follower fails `/readyz` and the gRPC health check. If another replica does reach that API, it is also named as sick.

**Test.** `service.TestAFollowerThatCannotReachTheLeadersAPISaysSo` fails without it.

**Cost.** A load balancer sends it no reads either. It takes three failed tries, a second apart, to show.
