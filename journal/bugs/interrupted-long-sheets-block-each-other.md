# Two long sheets that were both interrupted blocked each other for days

**Found by** a model, while it fixed [equal sheets that both stopped](equal-sheets-both-stop.md). Each run had taken a reservation that the other needed. Run again, each was stopped, for 2 to 4 days.

**Cause.** A stopped run gave up only the reservations that the same command had taken. An earlier command's payment might still be on its way under the others.

**Fix.** The run first uses up those rows' next keys, as it does for a row whose payer has changed. No earlier attempt can then be paid, so it gives up all that it holds. The first sheet to be run again makes way for the other.

**Tests.** `payrun.TestOfInterruptedLongSheetsThatDifferOneGivesWay` was the known issue's. `TestARunThatGivesWayCancelsItsPaymentOnTheWay` fails without the fix, and pays twice if the keys are not used up.

**Weighed.** The record of payers shows whether this machine sent a row, but not whether another did.

**Cost.** One more key for each such row, only in a run that was interrupted and is then stopped.
