# A full follower failed reads that offered HTTP/2

**Found by** a tester, a model. Every read by `curl --http2` got `no_majority`.

**Cause.** The reverse proxy passes on an offer to upgrade, and the relay's HTTP/2 transport refuses those headers.

**Fix.** The relay deletes them.

**Test.** `service.TestAFollowerWithAFullDiskTakesCallsThatLookSomethingUp`, which now makes that offer and reads a balance. **Cost.** None.
