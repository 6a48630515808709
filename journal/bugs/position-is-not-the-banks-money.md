# A final position was not what the bank's accounts held

A model found this as a tester, on real processes, and another model fixed it. With stamps ahead of the clock, a period by dates counted an assignment with balances that the period left out. One position was negative.

**Cause.** A position was the sum of what each entry did, and an assignment moved the balances at its place in the order. The test's reference had the same definition, so it agreed.

**Fix.** A position is the balances at the cut, under the assignments in the cut, and `moved` is the remainder. The cached flows are still used wherever no assignment lies near the cut.

**Cost.** A cut with an assignment in its ragged edge decodes the entries since the last stored balances, on each read. A period with an assignment also reads the balances at its start. Figures for such past periods change.

**Test.** `positions.TestAnyPeriodAddsUpWhileAccountsChangeHands`, whose reference now sums balances.
