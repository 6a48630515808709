# A newer watermark hid the one that a relay could use

**Found by** a tester (a model). Mars extended a promise, counting entries that nobody else had, and went dark. Earth finalized on the first promise, but
Ceres, which had missed it, could not get it from Earth.

**Cause.** Senders and receivers kept only the newest watermark and promise of each stream.

**Fix.** With each minute's flood, a sender also gives its own usable watermark of every other stream. A receiver offers that to its ledger however old it
is, from a place of its own in the inbox. The record is the usual one with a clock of 0, which the third release reads, and drops if it has heard a newer one.

**Test.** `TestARelayPassesOnTheWatermarkThatItCanUse` in `link`, which failed before.

**Cost.** About 25 bytes a minute for each stream on each link.
