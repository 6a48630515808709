# One caller's open health checks slowed another's payments

**Found by** a tester, a model. Beside 1,920 open health checks, a gateway with an occasional rejected call made 156 payments in 20 s, where it makes 2,000.

**Cause.** [The pause for a flooding connection](grpc-burst-passes-memory.md) counts goroutines that are outside all calls, and left out the calls that need no token. That fix brought this bug.

**Fix.** They count as calls.

**Test.** `service.TestCallsThatNeedNoTokenAreNoPile` failed before. The script holds, with 2,905 payments.

**Cost.** Two atomic additions for each such call.
