# A restore that was run again named only its own old data

**Found by** a model that tested [the replacement of data](restore-on-own-disk.md).

**How it showed.** A restore was killed once it had decided. The second run set the first one's fresh data aside and named that. The folder with the lost payments was never named.

**Cause.** Whoever finishes a change that a crash cut short dropped the name of what it set aside.

**Fix.** A restore names every folder that has been set aside, whoever did it. A start also removes a copy that a killed restore had not finished.

**Test.** `cli.TestARestoreNamesAllOldData`.

**Cost.** None.

The script read only one name from the output. Reading them all, it holds.
