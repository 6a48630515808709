# A retried row was paid by the sheet of lost payments, and again by its run

A tester, which was a model, found this. [One account](cancelled-row-paid-by-rerun.md) has how it showed, its cause, the fix, the test and the cost.
