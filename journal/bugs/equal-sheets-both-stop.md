# Two runs of one sheet both stopped

A tester, a model that had not written the code, found this. Two clerks with holders' tokens started a sheet of 10,000 rows together. Each was told that the other was paying.

## Cause

Reservations relied on a batch of 10,000 being settled in one step. A holder's is settled 256 rows at a time, so each run took some keys.

## Fix

A run's first batch has 256 keys, a number that the service now shares, and is not split to fit a share. Whoever loses it has taken nothing, so an interruption can't leave the two blocking each other.
The run also looks that batch up first. Otherwise it would take this period's keys while an interrupted run had the last period's, and block that one if it was interrupted too.

## Tests

`payrun.TestOfEqualSheetsOnePaysThoughBatchesAreSettledInParts` and `TestARunThatFindsAnotherTakesNothingFromIt` fail without the fix.

An earlier tester saw both stop in 4 of 135 races, on the third release. With [signed reservations](retry-pays-without-reservation.md), 270 races of equal sheets of 3 to 10,000 rows
were run on separate processes, half of them with holders' tokens. In each, one run paid every row and the other stopped.

## What failed, and what is left

Reserving the first key alone would let two short sheets that differ both stop. Batches of 256 throughout don't help long sheets that differ, whose batches don't line up.
Those may both stop, as may two runs on either side of the moment when a period ends. Both then give their keys up. [So does one that was interrupted](interrupted-long-sheets-block-each-other.md), when it is run again.

That is a safe refusal, and breaks no promise: neither run pays, and either pays in full when it is run again. `payrun.TestRunsThatBothStopPayNothingAndEitherCanBeRunAgain` pins both cases.

## Cost

Two more calls for a sheet's reservations, and up to 768 more keys looked up. A stopped run counts only the rows of its first batch as another's.
