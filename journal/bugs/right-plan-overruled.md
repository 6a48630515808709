# A plan that was exactly right was overruled

**Found by** a tester (a model). With `loss = "15%"` in the network file and 2% on the link, a contact of 32 kbit/s was offered 1,850.

**Cause.** The verdict compared what arrived with 1.125 times the planned rate, less the file's loss. From 13% that is below what a right plan delivers.

**Fix.** A plan is overruled only if 1.1 times its rate really arrives. With the usual 2% that is the same bar as before.

**Test.** `TestARightPlanStandsThoughTheFileOverstatesTheLoss` in `link`, which failed before.

**Cost.** A link that really loses over 12% can't beat its plan in a trial, so it keeps to a rate that the plan understates.
