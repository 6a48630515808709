# Away from the payee's home, a feed gives a release from before its start

This is open.

A tester, a model, dated a payment from Earth to Mars, and Mars released it in the dark. Earth's feed of the payee gave it at its time. A new feed at Earth, with a later `since`, gave it again under the same id.

**Cause.** Such a payment is released once it is both due and final. A feed leaves it out only if it holds the home's release from before `since`.

**Why it was left.** Three fixes were considered, and none was built.

- Going by the due time alone would lose every credit that became final after `since`, which is worse than a repeat.
- The record of when credits became spendable here counts advices too, so it would lose the same credits after a blackout.
- The cursor could carry the final stamp of the moment when it was made. That helps only if `since` is not in the past.

A fix needs a replicated record of when each stamp became final here.

**Test.** `query.TestKnownIssueAFeedAwayFromHomeGivesAReleaseFromBeforeItsStart`.
