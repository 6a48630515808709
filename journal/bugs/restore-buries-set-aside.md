# A restore moved `data/set-aside`, and nothing named that folder again

**Found by** a tester, a model, on real processes, in e175e0c4 too. The folder had an acknowledged payment that no other disk had. A restore moved it with the old data, which ended its alarm.
The comparison that the restore prescribes then said that nothing was missing, so an operator would have deleted the only record.

**Cause.** The alarm looks only in `data/`, and the commands took a data folder for one copy.

**Fix.** `backup restore`, `outpost move` and `replica replace` name each such folder by its new path. `backup compare` names those within the folder that it is given, as it does a vault's earlier lineages.

**Test.** `cli.TestDataThatWasSetAsideIsStillNamedAfterARestoreHasMovedIt` failed on both counts before. It doesn't run the move or the replacement.

**Cost.** None.
