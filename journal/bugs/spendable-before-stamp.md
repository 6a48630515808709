# With credit on arrival, a credit was spent before its stamp

A tester, a model, gave Earth a lead of 5 hours and Luna one of 6. Luna spent a credit from Earth five hours before its stamp. The manual says that a payee can't. No money was wrong, since the debit still sorted after the credit.

**Cause.** `Clearer.Begin` cleared up to the outpost's own watermark, which includes its lead and its promise. `outlook.onArrival` made its estimates the same way.

**Fix.** From format 6 the clearing also stops at the highest of the committed clock, the frontier and what had cleared already. The estimate is never before the stamp.
A credit that is final is still spendable before its stamp, which takes a lead or a promise at every outpost.

A restored outpost must sum beyond its clock, since covers and the credits that format 5 spent may lie there. That would have brought the bug back at each restore.
So if it has summed any such credit, it withdraws what is unspent as it begins to serve, and clears afresh.

**An earlier attempt** was taken out, because four fault tests of the simulator set their cases up through this bug. They and `TestALostSpenderCountsItsCreditsAgainBeforeItServes` now make their wage in format 5, and restore in format 6.

**Tests.** `arriving.TestNoCreditClearsBeforeItsStamp`, `arriving.TestWhatFormat5ClearedEarlyStaysSpendable`, `sim.TestARestoreClearsNoCreditBeforeItsStamp` and a case of `replica.TestWhenACreditCanBeSpentOnArrival` each fail without their part.
On real processes the tester's case shows before the fix, and holds after it.

**Cost.** A payee with a lead now waits for the payer's lead. After such a restore, arrived credits that are unspent wait for a step or more again.
