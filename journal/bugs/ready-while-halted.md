# A restored outpost looked ready, and a restore that lost nothing spoke of a loss

**Found by** models on real processes, and fixed by another.

| It showed | Cause | Fix |
|---|---|---|
| `/readyz` gave 200 while every payment got `halted` | It asked Raft and the vault, and never the ledger | It fails whenever the outpost would answer `halted`, which also covers a join and a fork |
| The `recovering` alarm cleared, and payments still got `halted` | The guards of lost keys are built after the closing, and no summary told of them | The summary counts the entries that are left, and the alarm shows that number |
| `verify` said "lost at least 0 entries", and `status` that anything after some entry "is lost" | One sentence served both cases | Both say that no entry is known to be lost. Neither says that none is, since a payment that reached no copy leaves no trace |

**Cost.** A load balancer that follows `/readyz` now has no replica during a restore, so operators must call one directly. The commands do.

**Tests.** `cli.TestARestoreWaitsForANewcomerUntilAnOperatorExcusesIt` asks a real replica's `/readyz`. `keying.TestNothingIsPaidUntilTheGuardsAreComplete` and `replica.TestTheRecoveringAlarmLastsUntilTheGuardsAreBuilt` cover the count.
