# Farther outposts were called overdue when a blackout ended on time

**Found** by a tester (a model). From Ceres's first news until Earth's, Mars called Earth overdue and gave no estimates.

**Cause.** Any fresh status from after the plan's start was taken to show that the blackout had not happened, even one from after its end.

**Fix.** Once a blackout is over, a status from its last five minutes or later says nothing against it. Ignoring such statuses before the end too made estimates late when a short blackout ended early.

**Test.** `TestABlackoutThatEndsOnTimeStillExplainsFartherOutposts` failed before.

**Cost.** None.
