# Two runs of one sheet both paid after an outage in their check

A tester, a model that had not written the code, found this. Two clerks started one sheet of 90,000 rows under different names, and the outpost paused for 13 s. Up to 70,000 wages were paid twice.

## Cause

Each run paid the rows that it had looked up, and its reservation was a hash of just those. The runs had got different distances, so both held one.

## Fix

A [check that doesn't finish](sheet-paid-before-all-checked.md) pays nothing, and [each payment has its own reservation](j8-overlapping-sheets.md), so it no longer matters which rows a run has.

## Test

`payrun.TestACheckThatDidNotFinishPaysNothing` cuts a long sheet's look-ups off before its last row.

The tester's script holds as it is.

## Cost

See those two accounts.
