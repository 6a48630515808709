# One replica with no estimate switched `MeridianDiskFilling` off

**Found by** a model that ran promtool on real scrapes.

**How it showed.** Two replicas said that a disk would fill in a tenth of a day, and a rejoining one said +Inf. No alert came. That replica also raised `MeridianReplicaClock`, with a right clock.

**Cause.** The rule took the highest estimate. The clock's offset was taken against an outpost's clock that was not known, and so was 1970.

**Fix.** The rule takes the median of the finite estimates. The offset is left out while the outpost's clock is not known.

**Wrong guess.** The lowest estimate would not do, since a replica that has just been rebuilt takes its whole copy for growth.

**Tests.** A case in `deploy/alerts_test.yml`, and `service.TestAReplicaThatKnowsNoClockReportsNoOffset`, failed before. The script holds.

**Cost.** None.
