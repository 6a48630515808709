# The page asked about the payment that it had just made

**Found by** a model that tested the console as a holder.

**How it showed.** A holder confirmed a second payment, the connection was reset, and the same question came back. They confirmed again, and paid three times.

**Cause.** The browser had sent the request again by itself, as in [not-sent-but-paid](not-sent-but-paid.md). The page took the replay for another page's payment.

**Fix.** A replay of the key that was just sent is "Accepted", and says that it had got through from this page or another. The question now counts the
payments that the holder has already seen too, so a new one changes its words.

An id for each attempt would tell the two cases apart, but the ledger would have to store it with every key.

**Test.** `console.TestTheBrowserSendsAPaymentTwice`.

**Cost.** Two pages that send the same payee, amount and memo at the same moment both show the one payment that is made. The second used to get the question.
