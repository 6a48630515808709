# Founders that have all forgotten a join go on without the newcomer

A limit, which the manual states. **Found by** the model that wrote [joins and restores](../joins-and-restores.md), in the simulator. Another showed it on real processes: Vesta joined and paid, and both founders were restored from images of their folders from before that.
They served without Vesta's final payment. Vesta went on serving alone, as if they were dark.

**Cause.** The join was in the founders' data, their vaults, their folders and the admin folder. The restore was given none of those.

**Why no fix exists.** Compare a network that never had a newcomer with one whose newcomer is dark. The restored founders have the same bits in both, and hear the same datagrams for any length of time.
In the first they must serve at some time, so they do in the second.

| Idea | Why it doesn't end the loss |
|---|---|
| Wait if an unknown outpost is heard | It may be dark. The founders have no key for it either, so anyone could stop a restore with a datagram |
| Refuse until an operator lists the outposts | The network file is that list, and a restore waits for all that it names. A restore already refuses to go on without the vault, which has the join |
| Merge the newcomer's entries later | They sort among entries that the founders have made final since |

**Test.** `sim.TestLimitFoundersThatAllForgetAJoinLoseTheNewcomersPayments`, which asserts the limit.
