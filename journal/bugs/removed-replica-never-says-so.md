# A replica that was removed while it was down never said so

**Found by** a model that tested real processes. A model wrote this page.

**How it showed.** Started again, as by systemd after a reboot, it waited for a majority for ever, and told the operator to start the other replicas.

**Cause.** Its own network file and log still list it. Its peers have dropped its address, so no message can reach it.

**The fix.** A peer still writes keep-alives on the connections that the removed replica opens. That byte now says whether the peer has dropped its address. The previous release ignores the byte's value.
The replica then says that it has been removed, in its log, its status and at `/readyz`. It doesn't exit, since systemd would start it again, and one peer's network file may be wrong.

**Review.** Another model got a sound replica to say that it was removed, in two ways. Neither stopped it, but both told the operator to.
A peer that was put back to a copy from before the replica's addition had no address for it either. A peer now says so only of a slot that its file marks as removed.
And a new replica in a used slot said so until it had applied its own admission. `TestRandomChangesOfSize` found that, and now checks every member in each round.
A third way was left: a slot is used again, and a peer goes back to a copy from between the removal and the addition. The new replica repeated that peer's word while it had no leader.
A later model had the byte say which of the slot's replicas was removed. `TestAReplicaInAUsedSlotDoesNotTakeItsPredecessorsRemovalForItsOwn` failed before.
Asking for a majority's word would have been simpler, but a replica that sleeps through a change from three to one would then never learn. The byte tells a slot's first 251 replicas apart.
