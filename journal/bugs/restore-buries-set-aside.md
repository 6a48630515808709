# A restore moved `data/set-aside`, and nothing named that folder again

**Found by** a tester, a model, on real processes, in e175e0c4 too. The folder had an acknowledged payment that no other disk had. A restore moved it with the old data, which ended its alarm.
The comparison that the restore prescribes then said that nothing was missing, so an operator would have deleted the only record.

**Cause.** The alarm looks only in `data/`, and the commands took a data folder for one copy.

**Fix.** `backup restore`, `outpost move --json` and `replica replace` name each such folder by its new path. `backup compare` names those within the folder that it is given, as it does a vault's earlier lineages.

**Test.** `cli.TestDataThatWasSetAsideIsStillNamedAfterARestoreHasMovedIt` failed on both counts before. `cli.TestAMoveAndAReplacementNameTheDataThatAReplicaHadSetAside` runs the move and the replacement.

**Cost.** None.

## What is left

The model that wrote the second test found that the move's text leaves out `to_compare`, so only `--json` names the folder. `cli.TestKnownIssueAMovesTextOmitsTheDataThatAReplicaHadSetAside` shows it.
The text should print that list as `backup restore` does. That is not done, for lack of time. Nothing is deleted.
By reading, `replica replace --json` names only the outer folder, and `replica add` names none.
