# After a restore of every outpost, `clock accept` made a cancelled promise

**Found by** a tester, a model, on real processes. Mars's backup had a conjunction that was cancelled afterwards. Every outpost was restored after its promise was due, and `clock accept` made the promise, so Mars's payments waited 14 days.
The fifth release dropped every unpromised plan, so this came with keeping them.

**Cause.** Overdue plans were judged by the outpost's clock. With no survivor that still stands near the backup's time.

**Fix.** The closer's wall clock counts too, as the closing records it.

**Test.** `restoring.TestAPlanIsOverdueThoughEveryClockStandsAtItsBackup` failed before.

**Cost.** A closer whose wall clock is far ahead drops plans that are still to come. The log says so, and they can be planned again.

**What is left.** That clock is read as the closing is proposed. A plan that falls due between then and `clock accept` is still promised, unless the operator cancels it first, as the manual now says.
Dropping it as the clock's doubt ends was not tried, for lack of time. `restoring.TestKnownIssueAPlanThatFallsDueAsEveryOutpostReopensIsPromised` shows it.
