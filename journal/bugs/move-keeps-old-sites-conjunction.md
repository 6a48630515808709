# A moved outpost made the promise of its old site's conjunction

A tester, a model, planned a conjunction for Mars, destroyed Mars, and moved it beside Earth. At the planned time it promised to stamp nothing for 14 days, although its new link never goes dark.

**Cause.** Since [an earlier fix](restore-drops-conjunction-plan.md), a restore keeps its copy's plans, and a move is a restore.

**Fix.** In format 6 a restore's command says whether it is part of a move. If so, the ledger forgets the plans that are not promised yet.

**Tests.** `restoring.TestARestoreMakesNoPromiseThatMayBeUnwanted` fails without the fix. `cli.TestAMoveToANewVaultKeepsWhatTheOldOneHas` checks that the command asks for it.

**Cost.** None in time. A promise that was out before the move still stands.
