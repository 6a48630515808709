# With credit on arrival, a credit is spent before its stamp

This is open.

A tester, a model, gave Earth a lead of 5 hours and Luna one of 6. Luna spent a credit from Earth five hours before its stamp. The manual says that a payee can't. No money is wrong, since the debit still sorts after the credit.

**Cause.** `Clearer.Begin` clears up to the outpost's own watermark, as R21 says. That watermark includes its lead and its promise.

**An attempt.** From format 6, the clearing also stopped at the highest of the committed clock, the frontier and what had cleared already, except while a restore sums. The ledger's tests passed, with the test below unmarked.
But four fault tests of the simulator clear a wage under two promises, to get a credit that is spendable and far from final:
`TestTheChoiceIsMadeAsABacklogBecomesFinal`, `TestNothingClearsDuringAClosing`, `TestASpentCreditThatIsLostWithBothItsHoldersIsCovered` and `TestATailThatSpentOnArrivalIsMadeAgainWithNoCover`.
They could no longer set their cases up. A restore must still handle those cases for data of format 5, and no replacements as strict were written. So the change was taken out.

**What a fix needs.** Those tests must make their wage in format 5. `outlook.onArrival` must not estimate a time before the stamp.
Even then, a credit is spendable before its stamp if it is final by then, which takes a lead or a promise at every outpost.

**Test.** `arriving.TestKnownIssueThePayeesLeadClearsACreditBeforeItsStamp`.
