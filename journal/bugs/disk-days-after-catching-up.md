# A replica that had been away said that its disk would soon fill

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** In the simulator, a replica that returned after 80 minutes gave its disk 1,022 days, where the leader gave the same disk 7,870.

**Cause.** It measured growth from its own size at the start, and over the time since then. So all that it caught up with counted as growth of a few minutes.

**Fix.** It starts measuring again whenever its ledger's clock has gone over twice as far as its own process's.

**Wrong guesses.** The lead spoke of a rebuild. An empty replica was right all along, and so was one that caught up before it first looked at its size. A first try on real processes showed nothing for that reason.
Measuring over the ledger's clock would be simpler, but would count a power cut as time without growth, which errs the unsafe way.

**Test.** `sim.TestWhatAReplicaCatchesUpWithIsNotTakenForItsGrowth/kept` failed before. It was not shown on real processes.

**Cost.** None.
