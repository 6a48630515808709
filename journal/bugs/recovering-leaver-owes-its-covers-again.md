# A leaver that was restored from an older copy asked for its covers again

**Found by** seed 7297 of `sim.TestJoinsAndLeavesWithRestoresThatOnceFailed`, once other fixes had changed its timing. It was not shown on real processes.

A leaver and its heir both had the alarm `covered` for the same 17.43, so an operator could have collected that twice.

**Cause,** by reading the run's last state. The leaver had handed the sum over and retired, and was then restored from a copy that lacked its last entry. That restore never ends, and meanwhile it reported what its copy owed.

**Fix.** A recovering outpost reports no sum, since its copy may also be older than a settlement.

**Test.** That seed failed before.

**Cost.** The alarm `covered` is off during a restore, when nothing can be withdrawn anyway.
