# A slot was a bare integer

A reviewer, a model, named this as the cause of the bugs in which a place in a list of members was taken for a slot.

A replica's slot is now a `network.Slot`. The places were found by following assignments, calls and comparisons outwards from `SlotSet`, so the index of a `range` no longer passes for a slot.
A list that really has a place for every slot says so with `network.Slotted`. An outpost's number already had a type, `entry.Outpost`, and a retired outpost keeps its place in every list.

The compiler then refused about 50 lines. One was the same mistake: the benchmark chose the follower to harm by the leader's slot, from a list without removed replicas. No benchmark removes a replica, so it could not show, and it has no test.

Go lets any integer index a slice, so the type can't refuse `members[slot]`. Lists of members that cross a package's edge are therefore a `network.BySlot`, which has no index.

No format or message changes, and it costs nothing.
