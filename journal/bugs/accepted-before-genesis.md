# A slow clock dated payments before the genesis

**Found** by a tester (a model). Mars first started with its clocks five minutes slow, and dated a payment before the genesis. A settlement up to the genesis, which was called final, then changed.

**Cause.** Rounding a reading to the tick kept it from crossing the genesis, but let through one that was before it already.

**Fix.** No reading is before the genesis. Such payments bear its date, as they do when the clocks are over an hour slow.

**Tests.** `TestNothingIsDatedBeforeTheGenesis` failed before. `TestRoundingNeverCrossesTheGenesis` has a new case.

**Cost.** None.
