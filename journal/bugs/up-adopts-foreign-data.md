# `up` started on another network's data from before format 3

**Found by** a tester, a model, who ran the case of [an earlier bug](known-j4-same-genesis.md) again.

**Cause.** `up` had since been made to adopt any unmarked data in its network's folders. Lying there proves nothing.

**Fix.** That code is gone. Unmarked data needs its witness or `replica adopt`, as in production.

**Test.** `cli.TestANetworkThatAnyReleaseStoppedStarts` now requires `up` to refuse the first two releases' data until it is adopted.

**Cost.** A network of the first two releases needs one `replica adopt` for each replica, if its machine has rebooted since it ran.
