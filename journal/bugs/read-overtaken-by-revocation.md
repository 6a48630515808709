# A read that was under way could show a revoked token what came after

**Found by** `service.TestRevocationEndsAFeed`, which failed once on a busy host.

**How it showed.** A feed gave a payment that was made after `RevokeToken` had answered.

**Cause.** The token was checked after the read's barrier, and the ledger was read later. A scan can wait seconds for its turn in between.

**Fix.** A read looks for a revocation again once it has its result.

**Test.** `service.TestAReadThatARevocationOvertakesIsNotAnswered` failed before.

**Cost.** One more look-up in memory for each read.
