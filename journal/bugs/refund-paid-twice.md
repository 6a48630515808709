# The console refunded twice after a lost answer

A tester, a model, dropped the connection after a refund had arrived, reloaded, and refunded the same amount again. Both were paid, with no question.

**Cause.** The dialog drew a random key, and kept it only while it was open.

**Fix.** A refund is a payment from the shop to its customer, so it now goes through the Pay form's code, `attempt.js`. Every page works out the same key, and a like payment of the last six days brings the same question.
A capture or release also gets a key that every page works out. A hold ends once, so those never paid twice, but a repeat was told "Refused" of a capture that it had made.
The amount may now have spaces around it.

**Test.** `console.TestARefundOrCaptureThatIsSentAgainFromAnotherPageIsMadeOnce`, in Chromium. On the old page its second refund is paid.
`TestAShopCapturesAHoldAndRefundsSomeOfIt` refunds one amount twice, so it now answers the question before it gets its refusal.

**Cost.** A refund makes two or three reads first. A second refund of one amount to one customer must be confirmed.
