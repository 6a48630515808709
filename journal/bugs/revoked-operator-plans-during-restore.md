# A revoked operator's token gave lasting orders while a restore waited

**Found by** a tester, a model, on real processes. Earth had heard of the revocation, and Mars was restored with `--keep-tokens` in a blackout. The token planned a conjunction that outlasted it, so new payments were stamped 25 days ahead.

**Cause.** While the kept tokens were in doubt, the ledger refused only to issue others. We had known that, and took the other commands for harmless.

**Fix.** It refuses every command of a token that the backup lists. The restore's own token gives them meanwhile.

**Test.** `sim.TestAKeptTokenGivesNoOrdersUntilItIsConfirmed` failed before. The tester's script holds.

**Cost.** Operators must use the restore's token until the restore is agreed, to revoke too.

**Left.** A kept token can read until then. That is what `--keep-tokens` asks for, on the operator's word that no revocation is missing.
