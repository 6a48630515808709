# The question before a repeated payment missed payments of a busy account

**Found by** a model that tested the console as a holder. The manual admitted the worse half: a payment that was made by other means was paid again unasked.

**How it showed.** A shop paid a supplier twice, and then made 510 sales. The page said that the account had "a payment".

**Cause.** The page looked only at the latest 500 entries, and at its own last key.

**Fix.** If the statement has more than that, the page searches the six days with `FindPayments`. Its new field `like` takes a payer, a payee and an
amount, so the page needs no hash of its own, and only the payer's blocks are read, for a gateway's token too. Paging through the statement
would have sent a busy shop megabytes before each payment.

**Test.** `console.TestTheQuestionCountsEveryLikePaymentOfABusyAccount`.

**Cost.** One more call before each payment of an account with over 500 entries.
