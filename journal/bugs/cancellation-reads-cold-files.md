# A cancellation after a restore could close a bounded outpost's replicas

A model wrote this. **Found by** a tester, a model, by reading. The simulator then showed it.

**Cause.** After a restore that lost keys, a cancellation asks whether the account made any of the entries that lost them. The apply loop searched those entries, however old they were.

**Fix.** From format 8 the leader searches, and the command carries the result. It does so for every cancellation, since a refusal that makes the search necessary may be on its way through the log.

**Test.** `sim.TestACancellationAfterARestoreThatLostKeysReadsNoColdFile`.

**Cost.** At an outpost that has lost keys, a cancellation is turned away while those entries can't be fetched.
