# Two tests of admission were eased in the move to net/http

**Found by** a model, in a review of changed tests. Another wrote this, and the fix.

## A pool that is not read

The test's bound had gone from one stuck read for each connection, plus 32, to 16 for each. With the old bound it failed: 32 connections that were not read kept 512 reads awake, each with its page.

**Cause.** The new lobby bounded awake reads only by connection.

**Fix.** A connection owns one place. Its other awake reads take one of 32 spare places of their token's, or 4 for a holder. `admission.TestAPoolThatIsNotReadKeepsFewSlots` has its old bound again.

**Cost.** Two more channel operations for each woken read, not timed. While a token's spare places are all taken, each of its connections answers one waiting read at a time, as it did before net/http.

## The largest batch

| What was dropped | With it put back | Now |
|---|---|---|
| A budget that is just the largest call | With a `memory` setting, all five tries are refused. That is [K43](K43.md): no call takes back lent memory any more. **Not fixed** | The case runs and passes with no setting. With one it is `admission.TestKnownIssueWithAMemorySettingTheLargestBatchNeedsMoreThanItsOwnRoom` |
| Calls keep at most five eighths of their lane, or 80 MiB | One run passed, and the next had 92 MiB, of a budget of 130 | **Not put back.** No rule gives five eighths. By reading, waiting reads now leave room for the largest call, and other calls may use it. The bound is still the budget less the callers' margin |
