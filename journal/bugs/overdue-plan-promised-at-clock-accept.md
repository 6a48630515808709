# After a restore of every outpost, `clock accept` made a cancelled promise

**Found by** a tester, a model, on real processes. Mars's backup had a conjunction that was cancelled afterwards. Every outpost was restored after its promise was due, and `clock accept` made the promise, so Mars's payments waited 14 days.
The fifth release dropped every unpromised plan, so this came with keeping them.

**Cause.** Overdue plans were judged by the outpost's clock as it reopened. With no survivor that still stands near the backup's time.

**A first fix** counted the closer's wall clock too. That is read as the closing is proposed, so a plan that fell due between then and `clock accept` was still promised.

**Fix.** A restore marks its copy's plans. A marked plan that falls due is dropped, and the first step whose clock is in no doubt removes the marks from the rest. Planning the same blackout again removes its mark too. The closer's clock no longer counts.

**Test.** `restoring.TestAPlanIsOverdueThoughEveryClockStandsAtItsBackup` has both timings, and fails with only the first fix. On real processes the later timing shows before, and holds after.

**Cost.** A plan that is wanted, and falls due before `clock accept`, must be made again. A cancelled one that falls due later [still comes back](restore-drops-conjunction-plan.md).
