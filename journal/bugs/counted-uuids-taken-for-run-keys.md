# A client's counted UUIDs were taken for a run's chain

**Found by** a model that tried to break [the fix that caused it](cancelled-row-paid-by-rerun.md). No release had it.

**How it showed.** A gateway counted its keys up. `backup compare` took an accepted order for the second attempt at the refused one before it. Its sheet used that order's key up, and called an unpaid row paid.

**Cause.** One refused neighbour was enough to call a key a run's. The first fix had thought that harmless.

**Fix.** The old copy must have the row's reference, or the reservation that its chain signed. The row of a holder's or a bank's run claims no reference among the operator's, where it could meet another's.

**Test.** `cli.TestASheetOfLostPaymentsKnowsRenamedAccountsAndRetriedRows` failed without the fix.

**Cost.** One more scan of the old copy's keys. A holder's row that signed no reservation by itself, as an allowed duplicate or a twin, gets a plain key. Its run then finds it only within 8 attempts, and only if the sheet pays first.
