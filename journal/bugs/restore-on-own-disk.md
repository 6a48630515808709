# No restore was possible if `data/` was a mount point

**Found by** a model that tested the operator's tools.

**How it showed.** With `data/` mounted, the restore failed after it had copied everything to the system's disk. With a link, it replaced the link with a folder there.

**Cause.** The new data was built beside `data/`, and the folder itself was renamed. `replica replace` did the same.

**Fix.** The content is replaced, and never the folder (`folder/replace_data.go`). That gives up the single atomic rename, so one rename inside `data/` decides the change, and the moves after it can be repeated.
The next start or restore finishes them, and nothing reads a folder that is half changed. The old content goes beside `data/` as before, and stays inside if it can't be renamed out.
We considered keeping the rename for plain folders, but a bind mount looks like one, and two ways would leave the rarer one untested.

**Tests.** `folder.TestReplacedDataIsWholeAfterAnyCrash` stops at each change in turn, and `folder.TestDataBehindALinkStaysOnItsDisk`.

**Cost.** On a disk of its own, the old and the new data must both fit there, and emptying `data/` by hand deletes the old data too.
