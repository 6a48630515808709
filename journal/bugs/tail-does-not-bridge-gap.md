# A last disk's tail did not fill a peer's gap

A model that tested restores on real processes found this. Mars's last disk had every entry up to a payment that it didn't know to be committed. Earth held the next one behind a gap, and lost it.

## Cause

The tail is set aside, and the closer looked only for the stream's very next entry. Nobody else had that, so the cut fell before the tail.

## Fix

A later piece's chain proves what came before it. When a piece of its own stream comes back behind a gap, the restored outpost hashes the tail up to it (`View.Bridges`). If the chain fits, those entries were committed, and return to the stream under their own ids.

Its answer says how far the tail may lead, and the closer waits while any outpost holds a piece that begins within that reach. A piece that doesn't fit shortens the reach, so the wait ends either way.

Appending the tail on trial was considered. Reports would then have shown entries that may never have been committed.

## Tests

`sim.TestATailFillsTheGapBeforeWhatPeersHold` failed without the fix. `streamstore.TestOnlyTheMissingEntriesBridgeAGap` covers gaps across blocks, and a piece whose model is trained on the tail. `sim.TestTheLastDiskHasATailThatWasNeverCommitted` already had tails that don't fit.

## Cost

While an outpost with a tail recovers, each step compares that tail with what has come back.
