# A payment that had cleared ahead was `incoming` in its payer's statement

**Found** by a tester (a model). At the payee's home `GetPayment` said `spendable`, and the payer's statement said `incoming`.

**Cause.** A read knew only the advice of the account that it was about. `GetPayment` alone looked the payee's up.

**Fix.** Statements, feeds, searches and look-ups all pass their rows through `markCleared`, which judges each by its own payee. It reads the advices after the rows,
so it also counts an entry that has become final meanwhile, whose advice is gone. The outpost's coverage would not do: it says nothing of an advice that a restore has withdrawn.

**Test.** `TestACreditSpentOnAnAdviceIsNeverCountedAgain` reads the payer's statement and feed, and failed before.

**Cost.** One more read lock for a page that has incoming credits.
