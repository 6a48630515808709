# After a second restore, a restarting replica called good tokens revoked

**Found** by a tester (a model), in a rolling restart.

**Cause.** Admission judged a token by as much of the log as had been replayed. Between two restores, a token of the second looks just like one that the first has ended.

**Fix.** Before it says that a restore ended a token, a replica waits until it has applied all that is committed, and judges again. If it can't, it answers `no_majority`. That covers a follower that merely lags, too.

**Test.** `TestAReplicaThatIsBehindCallsNoGoodTokenRevoked` failed before.

**Cost.** A call with an ended token costs a read barrier, and gets `no_majority` at a replica that is cut off.
