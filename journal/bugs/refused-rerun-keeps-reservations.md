# A plain rerun keeps what an interrupted retry has reserved

This is meant, and only the guide changed. **Found by** a tester, a model. Rows were refused, and a `--retry-refused` reserved them and was interrupted. A plain rerun said that they were refused, and another run was still stopped. Nothing was paid wrongly.

**Cause.** The guide said that any rerun which is refused gives its rows up. But a command gives up only rows that it would have paid, and a plain one tries no row that was refused before.

**Why it stays.** That command can't tell an interrupted retry from a colleague's that is still going. To free the rows it would have to cancel that retry's keys, although it was not asked to touch them.

**Fix.** The guide says to repeat an interrupted run with the same name and flags. The tester's control does so, and the rows are freed. Its script expects the old sentence, and still exits with 1.

**Test.** `payrun.TestARefusalStandsAfterARetryThatPaidNothing` repeats an interrupted retry, and checks that its key is cancelled without the refusal being forgotten.
