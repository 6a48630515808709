# One connection with no token shut out the metrics, the console's page and health checks

**Found by** a tester, a model, in [an unreleased fix](health-calls-pass-memory.md). It began 8,000 health checks on one connection, and never sent their requests.

**Cause.** Calls that need no token had one pool, and no share of it.

**Fix.** A connection may have 128 of them, and only its first four may use the reserve. The others get a 503 with no body: with one, each waited for the caller's window, and 64,000 took 684 MiB.

**Test.** `service.TestOneConnectionLeavesRoomForOthersThatNeedNoToken` fails without those limits.

**Cost.** None. Dozens of such connections can still fill the pool, and hundreds the reserve, for a minute at a time.
