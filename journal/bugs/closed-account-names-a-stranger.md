# `payee_closed` sends payers to the new holder of a lost number (open)

**Found by** a tester, a model, on real processes. e175e0c4 has it too. An account was closed into another whose opening a restore then lost, and a stranger was given that number by hand.
No money was forwarded. But payers were told that it had gone to the stranger's account, whose statement also showed an old hold with its payer and memo.

**Cause,** by reading. `openedAfter` guards captures and forwarding, but not `forward_to` or statements.

**Not fixed,** for lack of time.

**Test.** `holding.TestKnownIssueAClosedAccountNamesTheNewHolderOfALostNumber` shows the refusal.
