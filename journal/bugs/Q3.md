# A restore from a last disk once did not recover a payment from Earth

**Found by** CI, on 9bf38452. A model wrote this. It also covers Q97. **The cause of that failure is still not established.**

`cli.TestRestoreOfALastDiskWithinARoundTrip` destroyed Mars once its leader's count of sent bytes had changed ten times, and took that to mean that Earth would get the payment.
By reading, it doesn't: the count takes in beacons and calls, it changes with the leader, and the link loses 2%, so that a live stripe may be lost once in 10,000. A payment that never reaches Earth is rightly lost with Mars's disks.

**Tried.** A throwaway test made the same guess, killed Mars, and asked Earth. In all 30 runs on three crowded cores Earth had the payment. They varied the time since the link's delay was raised, with and without an election, and two paused Mars for 2 s.
So the guess was not caught out, and a real loss in that one run is not ruled out either.

**Change.** The test waits until Earth says that it holds the payment. Earth's link to Mars takes 6 minutes in place of 3, which keeps the time for which Mars hears reports from before the payment.
Its assertions are the same. If it fails that way again, the product has lost a payment that Earth held.

**What is left.** `cli.TestAMoveStrandsNoPaymentInFlightAndNoOutpost` still makes the guess, since its payment must be in flight. It has no election and no loss.
With 27 tests at once on three crowded cores, this test's set-up twice gave up on getting a cut-off leader to log a payment. That was not traced.
