# A restore paid requests that both homes had shown as expired

A model wrote this. **Found by** a reviewer, a model. A deposed leader's disk had answers that were never committed. The other replicas let the requests expire and were lost, and the restore made those answers again.

**Cause.** Only a peer's entries could contradict a tail, and not its watermarks.

**Fix.** Before a restored outpost accepts a closing, it compares its tail's next entry with each survivor's answer. A survivor that holds no more than the cut keeps, and whose watermark or clock of that stream has passed the entry, proves that it was never committed. A new move, of format 8, then drops the rest of the tail. The clock is needed too, since a promise holds the watermark still.

The first plan was to let the closer decide, but only the tail's own outpost has its stamps. The watermarks of a life that an earlier closing opened pass even an acknowledged tail, so entries that such a closing left to be made again are never dropped this way.

**Tests.** `closing.TestATailIsDroppedOnlyIfASurvivorCanTellThatItWasNeverCommitted`, and `sim.TestTheLastDiskHasATailThatWasNeverCommitted`. Three of its cases required the old rule, and now require that nothing is made again. A new case keeps the overlap with no watermark.

**Cost.** One more command. If another restored outpost had proposed the closing, one more round. If no survivor heard the later watermark, the tail is still made again.
