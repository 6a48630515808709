# A balance by date was negative after a credit had cleared ahead

**Found by** a tester, a model, on real processes. Behind a backlog, an advice cleared 500.00 and the holder spent 400.00. The balance by date, the statement and the trial balance all showed -400.00.

**Cause.** These reads add up the entries that are held. They refused a negative sum only if its period was complete, and running balances were never checked.

**Fix.** One rule for every period: no account ever had a negative balance, so a negative sum is not a balance. `GetBalance`, `ListAccounts` and `GetBooks` answer `late_credit`. A statement leaves out its two ends, and any running balance below zero, as do the statements of all accounts.
Adding the advised total was rejected. An advice has no dates of acceptance, so the figure would be a guess.

**Tests.** `advising.TestABalanceByDateIsNotNegativeWhileASpentCreditIsOnItsWay` and `books.TestARunningBalanceIsLeftOutWhileItLacksASpentCredit`. The tester's script holds.

**Cost.** One such account makes the books of an incomplete period unavailable until its credit arrives, which can take hours. A program that polls `GetBooks` for a final period must wait on `late_credit` too. The guide's gateway now does, though no test takes it down that branch.
A sum that is too low and not negative is still shown, marked as incomplete.
