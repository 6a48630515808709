# A narrow plot hung the tab

**Found by** a model that tested the console as staff.

**How it showed.** At a width of 100 pixels the tab stopped answering.

**Cause.** A plot narrower than its margins ran backwards, so the loop that labels its time axis never reached the right edge.

**Fix.** A plot is at least as wide as its margins, and the loop ends with the last sample.

**Test.** `console.TestANarrowPlotIsDrawn`.
