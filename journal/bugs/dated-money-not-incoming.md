# A holder's page left out dated money and open holds

A tester, a model, found this in Chromium. Once a dated payment was final, the page said that no money was on its way. An open hold could be captured only from its row, far down the statement.

**Cause.** The list of incoming payments read only other outposts' pending entries.

**Fix.** With `unreleased`, the calendar's payments that still wait follow those. The page gives each one's due time, and lists the first 20 open holds.

**Test.** `console.TestDatedMoneyAndOpenHoldsAreListedApartFromTheStatement`.

**Cost.** The list reads the calendar's records for that account. The page asks for holds when the balance changes, and every ten seconds.
