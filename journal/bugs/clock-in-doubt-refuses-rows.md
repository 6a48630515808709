# A sheet called a row refused while the clock was in doubt

A tester, a model, paid a sheet with waits after a power cut. It exited with 1 and said to fix the rows, while a single payment exits with 3.

**Cause.** A run took `clock_in_doubt` for a refusal, as it does any reason that it doesn't know.

**Fix.** The row stays unsettled, as does the whole of an atomic sheet, and the run stops as in an outage.

**Test.** `payrun.TestAClockInDoubtLeavesARowUnsettled`, which fails without the fix. It stands in for the outpost's answer, and the power cut was not run again.

**Cost.** A long sheet's later batches wait for the next run.
