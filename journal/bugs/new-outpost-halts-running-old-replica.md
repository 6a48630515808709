# A new outpost halts a replica of the last release that was up first

Still open.

**Found by** a model that tested [the fix](new-outpost-old-format.md) that caused it. Two new replicas elect a leader before the older one's description has reached it, and the first command is in format 4.

The fix stays, since the old bug gave wrong answers at every new outpost. This one needs an outpost to be founded on two releases, loses nothing, and the replica says that it needs the upgrade.

The likely fix is to hold the first command for half a second while a replica is unheard. It has not been tried.
