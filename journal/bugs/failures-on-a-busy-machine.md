# A test's fork sometimes never began

A model saw `cli.TestTheSideOfAForkThatIsGivenUpIsPaidAgainUnderItsKeys` fail on a busy machine, on the fifth release's code too. The old disk answered `halted` to the payment that was meant to begin the fork.

**Cause, by reading.** A blackout leaves datagrams in flight. If Mars is back on its old disk before Earth's last report arrives, it learns that it is old, and rightly halts. Six runs did not reproduce it.

**Fix.** The set-up waits until the emulator has nothing in flight. No assertion changed, and neither did the product.
