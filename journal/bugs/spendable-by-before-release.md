# `spendable_by` is early by one commit

This bug is open. No fix was tried, for lack of time.

**Found by** a tester, a model, on real processes. Reads showed a payment as unreleased up to 20 mission seconds after its `spendable_by`, at 60x on a busy disk. At speed 1 that is under a second.

**Cause.** The time is the clock reading in the step's command, which is taken before the step is proposed. The money can be spent only once that step is committed.

**A fix to try.** Record the next step's reading, rounded up, since the leader has one step in flight at a time. That changes replicated state, both the record of spendable credits and the calendar's releases, so it needs a format.
A read between the two steps has no such reading yet, and a wait for `spendable` returns just then. It could give its own clock.

**Test.** `dating.TestKnownIssueSpendableByIsEarlyByOneCommit` is expected to fail.
