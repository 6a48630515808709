# With a fast clock, a capture or a closed account paid the new holder of a lost number

**Found by** the model that fixed [the same fault under a lead](lead-hides-reused-number.md), by reading.

**How it showed.** In a test of the ledger, Earth's clock was three hours ahead. It made a hold for a new account at Mars, and closed an account into it. A restore dropped that opening, and an hour later Mars gave the number to a stranger, who got both payments.
It did not show in the simulator, and was not tried on real processes. A restored outpost's clock is pulled up to its peers', which mostly hides it.

**Cause.** The guard compared stamps and dates, and both come from two outposts' clocks. A hold that a restore makes again from a last disk also gets a new date.

**Fix.** The guard no longer reads dates. It finds the closing that began the life which made the opening. That closing already says how long the payer's stream was when its home promised the ballot, or how much of it was kept.
An entry within that length can't have named the new account, and a later one can't have named a lost one. If that closing cut the payer's stream too, the entries that it makes again count as earlier.

**Tests.** In `holding`, the fast clock of `TestNeitherACaptureNorAClosedAccountPaysTheNewHolderOfALostNumber` failed before, as did `TestAHoldThatIsMadeAgainPaysNoNewHolderOfALostNumber`. Both write their closings by hand.
`sim.TestAPayerWithAFastClockPaysNoNewHolderOfALostNumber` checks the rule against a real closing. It passed with the dates too, and fails with stamps alone.

**Wrong guess.** We first had a survivor hear the opening behind a gap. No hold can name such an account.

**Cost.** No new state. The guard refuses in two cases where it can't tell, and the money stays with the payer:

- The payee's opening was made again from a last disk. One that got a new stamp was refused already.
- Both outposts were lost together, and the payer's made fewer entries again than its cut allowed for, or made some in place. That many of its new entries count as made again.
