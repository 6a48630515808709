# A move that was cut off in its first folder could not be run again

A model that tested operators' tools found this, and another model fixed it. After a kill while `outpost move` wrote the first replica's folder, every repeat said that it was no replica's folder.

**Cause.** The rehearsal used a stand-in only if that folder was absent.

**Fix.** It also uses one if the folder doesn't load and has no data. The move then writes the folder again, as it always did.

**Test.** `cli.TestAMoveThatLeftAFolderHalfWrittenCanBeRunAgain`.

**Cost.** None.
