# The books of scattered accounts read the backlog hundreds of times

**Found by** a tester, a model. **It is open.** With ten million entries pending, a day's books of 2,000 accounts that were 33,000 apart took 176 s. By calculation that is two hours late in a conjunction.

**Cause.** A tally is an array of at most 524,288 account numbers, and each tally reads every pending entry up to its goal.

**Not fixed.** A tally should be indexed by the accounts that exist, and start from their totals when those are nearer. That is a new design for `query/tally.go`, and was not tried.

**Test.** `query.TestKnownIssueTheBooksOfScatteredAccountsReadTheBacklogManyTimes`, which counts the passes and is expected to fail.
