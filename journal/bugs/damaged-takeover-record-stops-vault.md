# One flipped bit in the record of takeovers stopped the vault

**Found by** a tester, a model.

**How it showed.** No alarm rose. After the next change of leader the vault got nothing more, and a restore lacked 20 of 20 payments. A rebooted building could not start, nor take over.

**Cause.** Only the newest state was ever read, it had one object, and nothing read it back. The leader took the damage for a failure of the store, and shipped nothing.

**Fix.** Each state has a twin, since it is needed just when no leader is left to mend it. The leader reads both back each round, and writes the next state if one is damaged or missing.
If both are, it rebuilds the state behind a read barrier, from the last intact one and what its group knows. It ships meanwhile, since nobody can claim in such a vault either.

We first thought of writing each state under two serial numbers. A reader could then not tell a damaged copy from a damaged successor that the release before had written once.

**Test.** `sim.TestTheRecordOfTakeoversIsReadBackAndMended`. **Cost.** Two more calls for each amendment, and up to six small calls every 10 s at the leader. The release before ignores the twins.
