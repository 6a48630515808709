# A restore moved `data/set-aside`, and nothing named that folder again

**Found by** a tester, a model, on real processes, in e175e0c4 too. The folder had an acknowledged payment that no other disk had. A restore moved it with the old data, which ended its alarm.
The comparison that the restore prescribes then said that nothing was missing, so an operator would have deleted the only record.

**Cause.** The alarm looks only in `data/`, and the commands took a data folder for one copy.

**Fix.** `backup restore`, `outpost move` and `replica replace` name each such folder by its new path. `backup compare` names those within the folder that it is given, as it does a vault's earlier lineages.

**Test.** `cli.TestDataThatWasSetAsideIsStillNamedAfterARestoreHasMovedIt` failed on both counts before. `cli.TestAMoveAndAReplacementNameTheDataThatAReplicaHadSetAside` runs the move and the replacement.

**Cost.** None.

## The move's text

**Found by** the model that wrote the second test. The move had a text of its own, which left out `to_compare`, so only `--json` named the folder.

**Fix.** The move and `backup restore` print their old data with one function. The move's text now also names the first replica's old data, and each copy that was discarded.

**Test.** The case `move` of the second test. It was marked as a known issue, and failed, before.

## `replica add`, and JSON

**Found by** a model, by reading, and then shown on real processes. `replica add` set aside the data in a folder whose number it used again, and named none of it. `replica replace --json` named only the outer folder.

**Fix.** Both commands look at the folder and name what is there, as `old_data` and `to_compare`. So a command that is run again names it too.

**Test.** `cli.TestAnAdditionNamesTheDataThatItSetsAside` fails without the fix.
