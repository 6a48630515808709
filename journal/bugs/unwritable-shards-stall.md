# An outpost that could not write shards never got a backlog

**Found by** a tester (a model). With `data/shards` a plain file or a dangling link, a backlog of 0.3 MB had not arrived after 78 MB were sent.

**Cause.** The store dropped every group that it could not write, so none was ever whole.

**Fix.** What can't be written stays in memory, and groups are rebuilt from both places. Beyond 32 MiB the groups that lack most are dropped, so the others
still finish. Whatever is at that path is left alone, since it may be the operator's link to a disk that will come back. The log says that writes fail. There is no alarm.

**Test.** `TestGroupsFinishInMemoryWhileTheFolderCannotBeWritten` in `link/kept`, which failed before.

**Cost.** Up to 32 MiB of memory while writes fail, and a large backlog then needs more round trips.
