# After a power cut, one unreadable sector kept all three replicas waiting

**Found by** a tester, which was a model. It rebooted an outpost with `EIO` in one replica's log. No payment was taken again.

**Cause.** The rebooted peers waited to hear from that replica. It says nothing until it gives up its data, and did that only once they were current.

**Fix.** Peers that only wait for it count as well. After five failed reads it asks to rejoin, as a damaged replica does, which is the word that they need. R10 is as it was for damage: it deletes nothing until they have
committed its removal. It now goes on reading meanwhile, and comes back if that works.

The first fix still asked this of all the other replicas. The random test, given this fault, then stopped with two bad disks of five, each waiting for the other. So it now takes a majority without it, which is the same for three.

**Tests.** `TestRebootedPeersDoNotWaitForAnUnreadableDisk`, and the new fault in `TestRandomFaults`.

**Cost.** Of five or more, a replica with read errors may now rebuild while another is down.
