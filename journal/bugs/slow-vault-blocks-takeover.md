# A vault that took half a second for each call refused every takeover

**Found by** a tester, a model.

**How it showed.** Each command failed after 5 s with "the vault has not answered", and offered only `--discard vault`, which would not have waited for a refusal either.

**Cause.** The patience covered a whole amendment, which makes a dozen calls in turn.

**Fix.** The vault is silent only if one call has taken that long, with the operator's word too. Amendments have a loop and a watch of their own, so an upload neither delays them nor makes the vault seem silent.
We kept the write in the check before leaving, since it is what finds a full or read-only vault while nothing has changed yet.

**Test.** `raftgroup.TestASlowVaultIsWaitedFor`. **Cost.** At 0.5 s a call, the script's takeover took 18 s.
