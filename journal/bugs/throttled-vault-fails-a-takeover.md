# A vault that throttles for a moment fails a takeover

**Open.** **Found by** a tester, a model, on real processes. The release before does the same.

**How it shows.** The store answers `503 SlowDown` for three seconds. The takeover fails within a second, and its message names `--discard vault` for the case that the vault is gone. Running it again, without that flag, works once the store answers.

**Cause.** `takeover.Machine.consult` waits for a call that is slow, but ends the order at the first call that fails. It can't tell an error that may pass from one that won't.

**A fix to try.** Ask again until `vaultPatience` has passed. None has been tried.

**Test.** `raftgroup.TestKnownIssueAVaultThatFailsForAMomentFailsATakeover`, which is expected to fail.
