# A batch was answered with ids that were not its payments'

**Found by** a model that tested the API. Another showed the loss of `cleared_through`, and read the unconfirmed position in the code.

**How it showed.** At an outpost that had been restored, a holder sent 257 rows whose last payee was mistyped. The 256 accepted
rows got ids with no incarnation, and a look-up of each said `lost`. With no restore, the same batch lost `cleared_through`.

**Cause.** A batch is settled in parts. An answer held only a number, which the receipt's lineage turned into an id, and the service
put all the answers into the last part's receipt. A part with no valid row never reaches the log, so its receipt had no lineage.
That receipt's `final_position` was also whatever the replica had last published, even if it was a leader that had been cut off.

**Fix.** The ledger puts the incarnation into each answer, and ids are made from the answer alone. Receipts are no longer merged: each part's rows
get their own part's position and `cleared_through`. A part with nothing for the log takes its position from a confirmed read.

**Tests.** `service.TestEachPartOfABatchKeepsItsOwnAnswers` and `sim.TestOnlyAMajorityGivesInvalidRowsAFinalPosition`.

**Cost.** 8 bytes for each answer in memory ([costs.md](costs.md)). A request that is wholly invalid now waits for a read, and gets `no_majority` without one.
