# The sheet of lost payments paid a key that had been cancelled

A tester, which was a model, found this. [One account](cancelled-row-paid-by-rerun.md) has how it showed, its cause, the fix, the test and the cost.
