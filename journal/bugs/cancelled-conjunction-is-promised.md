# A cancelled conjunction was promised as a restore ended

A tester, a model, cancelled Mars's conjunction while its vault hung, and was told "Cancelled". Mars was then restored from that vault, after the promise had fallen due. The promise went out before the manual's step that checks for such plans, so Mars's payments waited 14 days.

**Cause.** `CancelConjunction` did not wait for the vault. And since [an earlier fix](restore-drops-conjunction-plan.md), the first step after a recovery made every promise that was overdue.

**Fix.** `CancelConjunction` waits for the vault as a revocation does, and the command exits with 3 while the vault lacks it. A repeat asks again, although the plan is no longer listed.
An older backup can still lack a cancellation. So from format 6, a restored outpost drops a plan whose promise fell due before it reopened, and logs that. A plan can be made again, but a promise can't be taken back.

**Tests.** `restoring.TestARestoreMakesNoPromiseThatMayBeUnwanted`, and the script `vault` of `cli.TestScripts`.

**Cost.** A cancellation waits up to two seconds for the vault. If a restore ends within a real conjunction's notice, or in its blackout, the operator must plan it again.
A cancelled plan in an older backup still comes back if its promise is due later. The operator has until then to cancel it.
