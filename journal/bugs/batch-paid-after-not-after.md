# A batch's rows were paid after its `not_after`

**Found by** a model that tested the clients.

**How it showed.** A leader was paused in the middle of a plain batch. Thousands of its rows were accepted over four mission hours after the limit.

**Cause.** The service looked at the clock once, before the batch waited its turn and was split into parts.

**Fix.** The limit goes with each part, and the proposer compares it with the reading that dates the part's command. The service's own check is gone.
A batch that is stopped after its first part is left unsettled, and its retry gets `too_late`.

**Test.** `service.TestNoRowIsAcceptedAfterItsBatchsLimit` failed without the fix.

**Cost.** One comparison for each batch of a command. Nothing is logged, so no format changes.
