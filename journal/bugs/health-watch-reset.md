# gRPC's health `Watch` was reset after two minutes

**Found by** a model that tested the API.

**Cause.** The server's write timeout was lifted only for the feeds, in admission, which health checks don't pass.

**Fix.** It is lifted for `Watch` too. So are the fixed times for a large request or response, which cut off a slow caller that was making progress. One that stalls is still ended.

**Test.** `service.TestAHealthWatchOutlastsEveryTimeout`.

**Cost.** None.
