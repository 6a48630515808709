# A replica that waited for its vault was called sick

**Found by** a tester, a model, and repeated on real processes by another. In a rolling upgrade with the vault away, `slow_replica` said that the restarted replica "isn't heard by earth". The runbook then points at the firewall.

**Cause.** Such a replica drops all its datagrams until the vault or a peer clears it, and peers on the fifth release clear nobody. Its links didn't know that, and believed the far end's verdict on calls that were never sent.
On a long link that verdict also outlasted the wait by a round trip.

**Fix.** The alarm leaves that reason out while the replica waits, which `status` says already. Once the wait ends, the links count their calls afresh.
The verdict itself stays during the wait, so that such a replica still ranks below its peers as a leader.

**Tests.** `replica.TestAReplicaThatWaitsForItsVaultIsNotCalledUnheard` and `link.TestAReplicaIsNotUnansweredForCallsThatItMuffled` fail without the fix.

**Cost.** None.
