# An outpost's only replica stayed sick for calls that it no longer made

**Found by** CI on a very busy machine, and traced by a model. `TestRunbookAddAndRemoveReplicas` gave up waiting for `slow_replica` to clear: "unlike other replicas, it isn't heard by ceres", of an outpost with one replica.

**Cause.** Replicas call on each link, and the far end reports those that fall behind a peer. A replica with no peer stops calling. If it was behind just then, or the removed replica called a few times more, no call ever corrected the count. The far end went on counting the removed replica's calls, and the one that was left went on believing the verdict. The far end also kept writing to every address, as it does for a leader that it misses.

**Fix.** A replica that makes no calls takes no verdict on them, and the far end counts only the calls of replicas that its network file lists. Either is enough, since either end may get the new file first.

**Test.** `link.TestTheOnlyReplicaThatIsLeftIsNotUnanswered` fails without the fix, for each end.

**Cost.** None.
