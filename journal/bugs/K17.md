# Choosing `final` took back credits that had been shown as spendable

**Found** in the manual, which admitted it, by the model that listed the known bugs. A shop may have handed over the goods by then.

**Cause.** The choice used the same withdrawal as a restore does, although it puts no entry in doubt.

**Fix.** From format 6 the choice only stops the cursors. A cursor then moves just enough to keep ahead of the final history, or a credit would be settled that had never been summed. The clearing ends once all that had cleared is final.
If the outpost chooses `on-arrival` again while a step takes the final history past the cursors, they must move with it. Without that, the test counts a credit twice.

**A restore still withdraws** unspent credits, as does a fork. A closing can drop them, and each that was spent meanwhile would need a cover.

**Tests.** `arriving.TestChoosingFinalKeepsWhatHasClearedAndClearsNoMore` failed before. The simulator no longer excuses a withdrawal at such a choice in format 6.

**Cost.** One flag in format 6. Money that cleared before the choice can still be spent before it is final.
