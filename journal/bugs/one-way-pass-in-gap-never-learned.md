# A sender rested through real passes that its plan called gaps

**Found by** testers (models). With the uplink's passes 15 minutes off and never up with the downlink, no payment crossed for as long as the plan lasted.
Neither did any in unplanned passes of 20 s (`short-passes-in-gap-unnoticed`).

**Cause.** The proof of a wrong plan was a link that is lit now, and has been for a minute. Each outpost looked for that in the newest report, so a report that left after the pass proved nothing, and nor did a short pass.

**Fix.** The proof is one datagram that was sent well inside a gap. The receiver dates it by the sender's clock, which beacons give, and from format 4 repeats that date in every report until the plan has been right again.

**What failed.**

- Dating a datagram by its arrival less the delay. Reports that had waited for a paused process then put a planned pass into a gap, as they had before this fix. Asking for two such datagrams didn't cure that.
- A fixed leeway of one silence at each end of a gap. The property test found short passes that came just after their booking, and so lay wholly within it. The leeway is now at most a third of the last pass.

**Tests.** `TestASenderLearnsOfOneWayPassesInItsGaps`, `TestShortPassesInAGapAreNoticed` and `TestRestartsAndAPauseInAGapDoNotProveThePlanWrong`.

**Cost.** A pass that starts 30 to 60 s early now counts against the plan, as one that ends so late already did. A report has 9 bytes more for each link with a verdict.
