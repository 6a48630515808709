# A relay's planned conjunction made other outposts look dark

**Found by** a model that tested the fixes to the console.

**How it showed.** Mars was the quickest way from Ceres to Earth, which also had a slow link of their own. When Mars went into its planned conjunction, Ceres was called dark, and then late.

**Cause.** The verdict excused a silence only if the blackout cut every route. Otherwise it still expected news by the quickest one.

**Fix.** News is expected by the best route that the relays' conjunctions leave. Until the first of it is due, the outpost is out of reach in that relay's conjunction. After that it is current, or dark if nothing comes.

**Test.** `replica.TestOneVerdictOnEachOutpost` has three new cases, of which two failed before. The script holds.

**Cost.** A real outage that begins with the relay's conjunction shows later, by the length of the detour.
