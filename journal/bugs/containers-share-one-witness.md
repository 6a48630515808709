# Containers took each other's witness for their own

**Found by** a tester, which was a model. It ran replicas in containers with their folders at one path, and moved each to the next host.
All three took their intact disks for damaged, and the outpost stayed down. Two on one host could not start at all.

**Cause.** The witness was named after the user and the data's path, which are the same in every container.

**Fix.** It is named by network, outpost and slot, as part of [stale-witness-after-move.md](stale-witness-after-move.md). An earlier release's witness is taken over only if it holds this slot's id.

**Tests.** `TestFile` and `TestAnEarlierReleasesWitnessIsReadOnce` in `raftgroup/witness`. The old `TestFile` asserted that a witness goes by the path, and was replaced.

**Cost.** None of its own.
