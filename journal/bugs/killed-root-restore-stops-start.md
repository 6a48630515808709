# A restore that root began, and that was killed, kept the service from starting

**Found by** a tester, which was a model, from reading. It was not shown on real processes.

**Cause.** A restore gives its files to the data's owner once they are whole. Killed before that, it leaves `data/restoring` to root, and a start failed when it could not remove that.
Killed just after, it left `data/outgoing` to root, which the start must move the old content into.

**Fix.** A start leaves alone a `restoring` that it may not remove, since no replica reads it. Another restore still refuses to build on it. `outgoing` is given away like the rest.

**Test.** `folder.TestARestoreThatRootLeftUnfinishedStopsNoStart` fails on both counts without the fix. Its second half needs root.

**Cost.** The leftover takes room until root removes it or restores again.
