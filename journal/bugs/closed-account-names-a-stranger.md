# Reads took the new holder of a lost number for the old one

**Found by** a tester, a model, on real processes. e175e0c4 has it too. An account was closed into another whose opening a restore then lost, and a stranger was given that number by hand.
No money was forwarded. But `payee_closed` and the closed account's balance said that it went to the stranger, whose statement also showed an old hold with its payer and memo.

**Cause.** `openedAfter` guards captures and forwarding, but nothing guarded `forward_to` or reads.

**Fix.** `Closings.Reopened` says whether a restore lies between an entry and the opening of the account that it names. It goes by the entry's number as well as its stamp, so a lead doesn't hide that.

- A refusal names no such account. A balance has the new field `forward_lost` in place of `forward_to`, which alone had said that an account is closed.
- The new account's statement, feeds and books leave out such holds, their releases and such closings. None of those moves money. `GetPayment` hides them from a token that reaches only the new account.

Only answers change, and no replicated state.

**Test.** `holding.TestNoReadTakesTheNewHolderOfALostNumberForTheOld` fails if the rule is taken out, and if it goes by stamps alone. The tester's script failed before and holds now.
On real processes, the stranger's token also got `not_found` for the hold, and `meridian balance` said that the account is closed and names no other.

**Wrong guesses.**

- That stamps were enough. The first fix compared only those, and only for refusals.
- That reads could call `openedAfter`. That flushes the own stream and counts towards a command's work, which must be the same at every replica.
- That the old holder must still see the hold if the number is reopened for them. It can't be captured for them either.

**Cost.** Once the heir's outpost has been restored, a closed account's balance and each `payee_closed` take one search of a stream by stamp. A program that tells a closed account only by `forward_to` takes such an account for open. Payments to it are refused as before.
A feed that gave such a hold before the restore doesn't give its release. The payer's feed does.
After a joint restore from a last disk, a [new hold or closing that is taken for one of the tail](real-payee-refused-in-restore.md) is left out too, just as it pays nothing.
