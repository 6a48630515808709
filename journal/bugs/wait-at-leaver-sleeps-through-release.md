# At an outpost that is leaving, a waiting call slept through a release

**Found by** a model, by reading. Another reproduced it on real nodes in one process. `GetPayment` and a feed both returned only after their whole 30 s.

**Cause.** A leaver releases its dated credits early, to pay them on with their dates. Its reads show a release by the clock, so no account changes then. Only calls [away from the payee's home](wait-sleeps-through-release.md) set an alarm for that.

**Fix.** Calls at a leaver set it too.

**Test.** `service.TestAWaitAtALeaverEndsAtTheRelease` failed before, in all three of its calls.

**Cost.** An empty page of a leaver's feed reads the account's dated payments once more.
