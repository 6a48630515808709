# `replica restart` stopped an outpost of one or two replicas until its vault was back

**Found by** a tester, a model. With the alarm `vault` up, the command restarted a lone replica and exited with 0. The outpost then served nothing.

**Cause.** The command never counted the replicas. An outpost that loses its majority may have to ask its vault before it serves again.

**Fix.** With fewer than three replicas, it says that payments will stop, and refuses while the alarm `vault` is up. A vault that fails later than that check still holds the outpost up, as at any restart.

**Test.** `members.TestAnOutpostThatCanSpareNoReplicaIsNotRestartedWithoutItsVault`. **Cost.** If a restart is what would end the alarm, such an outpost must be restarted by hand.
