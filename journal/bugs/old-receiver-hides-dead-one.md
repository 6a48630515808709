# An old receiver's heartbeats hid a dead one

**Found by** a tester (a model). A receiver was moved, the old one kept running, and the new one died. Finality stopped with no alarm.

**Cause.** Replicas took a heartbeat from any address.

**Fix.** A heartbeat counts if it comes from the address in the replica's file, or has that address's hash. The hash is for address translation,
and the source is for receivers of earlier releases. A receiver sends the old heartbeat too, for their replicas.

**Test.** `TestOnlyTheReceiverInTheFileCountsAsRunning` in `link/udp`, which failed before.

**Cost.** Five more small datagrams a second to each replica, which the third release counts as malformed. An earlier release's receiver behind address
translation raises the alarm until it is upgraded.
