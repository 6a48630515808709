# A test of sheets panicked now and then on a busy machine

**Found by** CI, under the race detector. A model traced the cause.

**How it showed.** `payrun.TestARetryKeepsTheReservationThatARefusedCommandGivesUp` dereferenced a nil `Run`.

**Cause.** The test's desks share their clients. The clients reported an attempt in doubt to the first desk's latest run, whichever desk had sent it. That desk may not have run anything yet.

**Fix.** Each run registers the batches that it sends, and an attempt is reported to the run that sent it. No assertion, limit or timing changed.

**Test.** The same one. The panic needs an answer to be lost by chance, and was not seen again before the fix.

**Cost.** None. The product was not at fault.
