# A refused row that the fifth release cancelled is still retried

**Found by** a model that tried to break [the rule for a row's keys](cancelled-row-paid-by-rerun.md).

**How it showed.** A refused row's key was cancelled before the upgrade. After it, `--retry-refused` paid the row.

**Cause.** That release stored nothing when it cancelled a key which had a refusal. Its data is the same whether or not the key was cancelled, so no fix can tell.

**What was done.** The changelog has the step: delete such rows, or cancel their keys again once the outpost is upgraded. The tester showed that the second works.

**Test.** `payrun.TestKnownIssueTheFifthReleaseKeptNoCancellationOfARefusedRow` logs the cancellation as that release did, with its one key. It does not run the old program.

**Since then.** It concerns only that release, so it stands in the changelog's upgrade steps alone. The test is deleted, and commit 09e19816 has it.
