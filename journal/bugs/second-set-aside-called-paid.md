# The console called a second payment paid, although only the first was

**Found** by a tester, a model, in a real browser. In one outage a holder set aside two payments with the same payee and amount, and different memos.
The page then had one notice, "What you set aside was paid", and nothing about the second. The last release does the same.

**Cause.** The second payment takes the first one's key, so that the same money can't go twice. The list of doubts told its entries apart by key alone, and so dropped the second. Another tab's doubts were dropped in the same way.

**Fix.** One comparison, `sameAttempt`, also looks at the memo and the date. Each notice names them, and the second payment's says that it was not paid as written.

**Test.** `console.TestTwoPaymentsThatShareAKeyAreBothFollowed`, which failed before. No test has the two payments in two tabs.

**Cost.** None.
