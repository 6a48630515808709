# Large batches made the leader turn `Freeze` and `RevokeToken` away

**Found by** a model that tested the API.

**How it showed.** Beside four gateways with atomic batches of 11 MB, up to 15% of those calls got `overloaded`.

**Cause.** The log refuses every proposal once 32 MiB are pending. A freeze could also share a command with a large batch, and be refused with it.

**Fix.** Control commands and freezes are proposed with room that batches can't take, and a freeze is a command of its own.

**Test.** `sim.TestAFullLogTurnsNoFreezeOrRevocationAway`.

**Cost.** Freezes are no longer gathered into shared commands. They still wait for the entries ahead of them in the log.
