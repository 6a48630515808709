# After its own conjunction, an outpost called another's outage planned

**Found by** a model that tested the console as staff.

**How it showed.** Mars's links were back and Ceres had failed. Mars's page said that Ceres was in a planned conjunction.

**Cause and fix.** See [overrun-conjunction-looks-planned.md](overrun-conjunction-looks-planned.md).

**Test.** `console.TestAConjunctionExcusesOnlyItsOwnTime`, and the cases "an outage after ours" and "an outage during ours" of
`replica.TestOneVerdictOnEachOutpost`.
