# A replica that was cut off took a revoked token for profiles

**Found by** reading the manual, which admitted it.

**Cause.** Profiles passed only admission, which goes by the revocations that this replica has applied.

**Fix.** They check the token behind a read barrier, as [the fault buttons](revoked-token-kills-replicas.md) do. With no majority they get `no_majority`.

**Test.** `service.TestProfilesNeedAnOperatorsTokenThatAMajorityKnowsToBeGood`. It also has the three cases of `TestPathsBesideTheAPI` for
profiles, whose scripted node has no ledger to check a token with.

**Cost.** A replica that is cut off or stuck can't be profiled. SIGQUIT still prints its goroutines, and ends it.
