# After a power cut, one unreadable sector keeps all three replicas waiting

It is a wait that R10 needs, and `replica vouch` ends it. Our fix [lost payments](read-errors-let-old-copy-serve.md), and was undone.

**Found by** a tester, which was a model. It rebooted an outpost with `EIO` in one replica's log. No payment was taken again.

**Cause.** The rebooted peers wait to hear from that replica. It says nothing until it gives up its data, and does that only once they are current.

**What we tried.** Peers that only waited for it counted as well, so after five failed reads it told them that it was empty.

**Why no rule can help.** In one history the sector is bad for good and both peers are sound. In another the errors pass after an hour, one peer was down for the last payments, and the other is back on a copy from just before them.
All three replicas see the same in both, for that hour: the end of the log is what can't be read, and the witnesses went with the power. To serve in the first is to lose payments in the second. A longer wait only moves the hour.
Keeping the log's end in a second file would tell them apart, for a second sync with every payment.

**What stays.** The replica goes on reading after it has given up, and comes back if that works. Of five or more it needs only a majority without it to be well, since two bad disks would otherwise wait for each other.
Its status now says what to do if the others wait for it.

**Tests.** `TestRebootedPeersWaitForAnUnreadableDiskUntilAVouch`, and the fault in `TestRandomFaults`.

**Cost.** Of five or more, a replica with read errors may now rebuild while another is down.
