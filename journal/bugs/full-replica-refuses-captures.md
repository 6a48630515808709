# A follower with a full disk refused captures, refunds and cancellations

**Found by** a tester, a model. With under 512 MiB free, a follower took `PlaceHold`, but answered `CaptureHold`, `ReleaseHold`, `Refund`, `CancelPayment`, `ListTokens` and `GetRoster` with `no_majority`.

**Cause.** Such a replica's log is paused, so it can't read. Only calls of the reading classes went to the leader whole. The others ran their handlers, and many of those look something up before they forward.

**Fix.** While the log is paused, every call goes to the leader before its handler runs, unless it is about the replica itself. Writes use the ordinary forwarding, which waits out an election and tells `unknown` from `no_majority`. The reads' relay does neither.

**Test.** `service.TestAFollowerWithAFullDiskTakesCallsThatLookSomethingUp` fails without the fix.

**Cost.** At such a replica, a malformed write is refused by the leader, one hop later.

**What is left.** Such a replica still answers `SetReplicas` with `no_majority`, so `replica add` waits until it has room. By the code, an addition could not finish without it anyway.
