# An outpost grew to 2+2 on a store that can't decide, and nothing said so

**Found by** a tester, a model, with an S3 server that ignores `If-None-Match`.

**How it showed.** There was no alarm until a building rebooted and waited for good. After `--discard vault` the vault got nothing more.

**Cause.** Only `vault create` tried the store, and only for an outpost that was split by then. A leader that could not write its claim shipped nothing.

**Fix.** The leader of two or four replicas in named buildings tries the store each round, and raises the alarm `vault`. It ships to such a store all the same, and writes the claim if the store is ever mended.
`building_loss` still says `takeover`, as it does with no vault, since the operator's word still works.

**Test.** `sim.TestAStoreThatCantDecideRaisesTheAlarmAndStillGetsTheLog`. **Cost.** One refused write every 10 s.
