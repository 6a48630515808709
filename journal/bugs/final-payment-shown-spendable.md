# A payment that became final during its look-up was shown as `spendable`

**Found** by CI, where `service.TestFinalHistory` failed once under the race detector. It waited for `spendable` at the payee's home,
where nothing clears ahead, and got `spendable` with no position in place of `final`.

**Cause.** A look-up reads the entry at one moment and the payee's advices a little later. An advice is gone once its entries are final,
so [`markCleared`](cleared-payment-shown-incoming.md) also counts an entry that has become final in between. Such a payment may never have
cleared ahead. The payee could spend it, but a waiting call ended with a state that the payment had never had. The last release does the same.

**Wrong guesses.** I first took the test to be wrong, since `wait_for` may return any later state. I then suspected an advice, but one needs
entries that are 30 s overdue, and the test ran for 13 s. A pause in every look-up showed nothing on a quiet machine, where the payment is never `incoming`.
With a pause only for `incoming` rows, under the race detector on two busy cores, the test failed with CI's two lines in each of the 3 runs of 6 that paused.

**Fix.** `paymentAt` reads such a payment again, and gives it as `final` with its position. With the same pause, all 6 runs paused and passed.
`TestFinalHistory` is unchanged.

**Left alone.** A page of a statement, feed or search can still show such a row as `spendable`. That is true of the money, and the page's cursor
and final position belong to its own moment, so a feed gives the row again as `final`. `incoming` could take back what an earlier read had shown.

**Test.** `advising.TestACreditThatBecomesFinalDuringItsLookUpIsFinal`, which failed before.

**Cost.** One more read lock for a look-up of a credit that has cleared ahead. Payments and catch-ups don't take this path.
