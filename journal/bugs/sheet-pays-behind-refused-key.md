# A lost payment was made under a key that its sender didn't have

A tester, which was a model, found this. [One account](cancelled-row-paid-by-rerun.md) has how it showed, its cause, the fix, the test and the cost.
