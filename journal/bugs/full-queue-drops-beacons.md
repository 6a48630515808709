# A working address was given up, because a full queue dropped every beacon

**Found by** a model, when `TestFullTrouble` was run whole. The fix of [backlog-aimed-at-unreachable-leader](backlog-aimed-at-unreachable-leader.md) had brought it.
At half the stated rate the full catch-up took 1.75 times its floor, where the third release took 1.10, and the live p99 was 169 minutes.

**Cause.** A link that is slower than stated has a full queue. A beacon leaves on a tick, which can fall just behind a burst of shards every time, so all were dropped while half of the shards arrived.
The sender took that for a dead address, and moved on to others, at which nobody listened in that test. [Sending to every address meanwhile](dead-addresses-tried-slowly.md) made it 1.81.

**Fix.** Groups go only to the address in use. So each report in which a group has gained shards starts the count of missing beacons again. That case now takes 1.09 times its floor.

**Test.** `TestAnAddressIsKeptWhileItsGroupsArrive` drops every short datagram. A first version only slowed the link, and lost no beacons with its seed.

**Cost.** A report doesn't say which link brought a group's shards. So while another link's backlog is arriving at the same outpost, a sender doesn't leave a dead address. Its stripes still go to every address if its link has room.
