# A joint restore dropped payments that a survivor held

The journal admitted this, and a model that tested restores showed it on real processes. Earth and Luna were lost together. Mars held all three rows of an atomic batch of Luna's, whose second row spent a credit that only those two had. The cut fell before that row, and left the batch half paid.

The cause, the fix and the cost are those of [the spent advice](known-n12-j2-spent-advice.md): the credit is covered, and nothing is cut. `sim.TestTwoRestoresCoverAPaymentWhoseCreditIsLost` shows it.
