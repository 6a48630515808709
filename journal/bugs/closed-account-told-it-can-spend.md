# The console told a closed account when it could spend

A tester, a model, closed an account while money was on its way to it. The page said "You should be able to spend it in about 29 min".

**Cause.** The list of incoming money and an entry's details each checked for a freeze, and neither for a closing.

**Fix.** Both ask one function, `whyUnspendable`, which names the account that the money goes on to.

**Test.** `console.TestAClosedAccountIsToldWhereIncomingMoneyGoes`, in Chromium, which fails on the old page. The fix costs nothing.
