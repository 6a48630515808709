# K39: after a power cut, one machine that stays down keeps a majority waiting

**Found by** a model that read the manual, which states the wait.

**Why it stays.** The rules ask that a replica which comes back on an old disk catches up before it votes. A reboot ends the witness, which is all that a machine knows outside its disk. With C down, two histories give A and B the same disks and the same messages:

1. The power failed, and both disks are current.
2. B was cut off, while A and C acknowledged more payments. The power failed, and A has come back on a copy from before those.

Going on loses acknowledged payments in the second, and gives their ids out again. Only C or an operator can tell the two apart. The vault exposes most old copies, and a vouch asks it, but it may lack the last payments or have been out of reach.
A counter in hardware would do, but a replica can't count on having one. No new fix was tried.

Four replicas in named buildings [go on with three](../buildings.md), since any two of their majorities share two disks.

**Containers.** The witness must not be copied with the disk, so it can't be kept in a volume. A container's own `/dev/shm` ends with it, and its replica then knows no more than after a reboot. Mounting the host's ends that. One such restart costs nothing while both peers are up.

**Tests.** `raftgroup.TestLimitARebootedMajorityWaitsForAMachineThatStaysDown` is the first history. `TestStaleReplicaDoesNotVote` is the second.
