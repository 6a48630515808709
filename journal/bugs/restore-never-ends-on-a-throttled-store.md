# A restore never ended on a throttled store

A model that tested an operator's life found this, and another model fixed it. At 50 calls a second, ten restores in a row failed on SlowDown, and each advised discarding the vault.

**Cause.** Sixteen readers had three quick tries each, and the first failure ended the restore. The advice was the same for every error.

**Fix.** The bucket marks the errors that say nothing of what it has: throttling, a server's or a proxy's failure, a time-out, a dropped connection. Every command that reads a store repeats such a call with a growing pause, until the store has served none for two minutes.
It doesn't wait for a server that it has never reached. No such error is taken for a missing extent, and its message names no `--discard`.

**Tests.** `vault.TestACommandWaitsForAStoreThatThrottlesIt` and `cli.TestABucketCanBeNamedAsACopyAndIsNotGivenUpWhileItIsAway`.

**Cost.** A restore from a store that only answers 503 takes two minutes to refuse. If a bucket is gone for good, the operator finds the flag in the manual.
