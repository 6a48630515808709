# An upkeep token sent payers' tokens to an address of its choice

**Found** by a tester (a model). Two `SetReplicas` calls at a follower listed the leader as removed, and then again at a port on loopback. The follower passed payments there, with their tokens in the clear.

**Causes.** There were two. Addresses were compared only for replicas that were listed, so any upkeep token could give one. And a peer on loopback was called with no TLS, so nothing proved who it was.

**Fix.** Only the admin folder's key can list a replica or change a removed one's addresses. A token can only remove. Replicas call each other over TLS on loopback too, so a loopback API takes both kinds of connection, told apart by the first byte.

**Wrong guesses.** We first meant to refuse to list a removed slot again, but `replica add` reuses slots. TLS alone would not have done either, since clients follow the addresses that a replica gives them.

**Tests.** `service.TestOnlyTheAdminFolderGivesAReplicaAnAddress` and `TestATokenIsNotPassedToWhateverListensAtTheLeadersAddress`.

**Cost.** A call that a follower passes on over loopback is now encrypted. A program that added replicas with `SetReplicas` must use `meridian replica add`, which it needed for the certificate anyway.
The previous release has no TLS on loopback, so until an outpost is in format 8, two replicas that are both on loopback still call each other in the clear.
