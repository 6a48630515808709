# A statement called credits spendable that its own position and advice did not cover

**Found by** a model that recorded clients' requests and checked the answers, after [the fix](cleared-payment-shown-incoming.md) that caused it. It showed in 2% of a busy account's statements.

**Cause.** That fix judges a page's incoming rows after the page is read, since only the rows say whose advices matter. It judged the account's own credits again too, at that later moment.

**Fix.** It leaves those as the page's moment had them.

**Test.** `ledger.TestAPageShowsItsOwnAccountsCreditsAsOfItsMoment`.

**Cost.** None. A payer's statement at the payee's home still lists spendable rows that its `advised_minor` doesn't count, and a checker must allow for those.
