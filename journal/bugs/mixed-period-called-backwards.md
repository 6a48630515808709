# With a lead, a period from a position to a time was refused as backwards

**Found by** a model that tested the clients.

**How it showed.** `statement --since 42 --until TIME` was `malformed`, though position 42 had been accepted before that time.

**Cause.** The check took a time of acceptance for a stamp. A lead stamps an entry long after it is accepted.

**Fix.** No position or stamp shows that nothing after it was accepted earlier, so such a period gives what it holds. It is still refused if it ends before the genesis.

**Test.** `service.TestAPeriodFromAPositionToATimeOfAcceptanceHasWhatALeadStampedLater`.

**Cost.** Such a period that really is backwards is now empty, where it was an error.
