# A Go client whose calls were all quick never learned of added replicas

**Found by** a tester, a model. A gateway paid while its outpost grew from one replica to three. When the first was killed, its payments failed although the outpost served.

**Cause.** The client called `Locate` only at the start, or once a call had lasted 80 ms. [The other clients' fix](clients-miss-added-replicas.md) wrongly took Go to be sound.

**Fix.** A call asks its replica for the list in the background, if the client has not asked for 5 s. Held reads at a crowded outpost still don't ask, since thousands of them would cost too much.

**Test.** `client.TestQuickCallsLearnOfAddedReplicas`.

**Cost.** One `Locate` in every 5 s from a client that makes calls. No call waits for it.
