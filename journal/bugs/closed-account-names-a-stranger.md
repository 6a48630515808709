# `payee_closed` sent payers to the new holder of a lost number (partly open)

**Found by** a tester, a model, on real processes. e175e0c4 has it too. An account was closed into another whose opening a restore then lost, and a stranger was given that number by hand.
No money was forwarded. But payers were told that it had gone to the stranger's account, whose statement also showed an old hold with its payer and memo.

**Cause.** `openedAfter` guards captures and forwarding, but not `forward_to` or statements.

**Fix.** A refusal names no account that was opened after the closing. Only the answer to the caller changes, and no replicated state.

**Test.** `holding.TestAClosedAccountSendsNoPayerToTheNewHolderOfALostNumber` failed without the fix.

**Wrong guess.** That the refusal could call `openedAfter`. That reads the streams and counts towards a command's work, which must be the same at every replica, and only one replica answers the caller. The fix compares the stamps alone.

**Cost.** One look-up in memory for each such refusal.

## What is left

`holding.TestKnownIssueAClosedAccountNamesTheNewHolderOfALostNumber` shows all three. No fix for them was coded, since none is small. None moves money by itself, and each takes an opening that the manual advises against.

- A lead or a fast clock can stamp the closing after the new opening. The refusal then still names the number.
- The closed account's balance still has the number in `forward_to`, and a payment run's warning repeats it. That field alone says that an account is closed, so emptying it would show the account as open. A fix needs a new field.
- The new holder's statement shows the old hold. The name was lost with the opening, so the ledger can't tell a stranger from the old holder, whose hold it is. Hiding it from both would take the same rule in every read of an account.
