# A silent archive failed reads that the vault could serve

A model that tested operators' tools found this, and another model fixed it. With the archive's server silent, a look-up of an old payment failed for 10 s.

**Cause.** The archive was asked first, and had 10 s to answer. A request waits 5 s.

**Fix.** The archive has 1.5 s before the other copies are asked, and its full time after them. The donor that last served is still asked first.

**Test.** `sim.TestASilentArchiveFailsNoReadThatTheVaultCanServe`.

**Cost.** An extent that takes the archive over 1.5 s is read from the vault too.
