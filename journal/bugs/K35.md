# K35: after a power cut, a bad sector can keep two sound replicas waiting

**Found by** a tester, a model. [power-cut-bad-sector-deadlock.md](power-cut-bad-sector-deadlock.md) has the fix for most cases. The wait remains if the unreadable log is longer than both others, or if the second record of its end is unreadable too.

**Why it stays.** Call the unreadable replica A. Two histories give the other two the same disks and the same messages:

1. A wrote a last entry that reached nobody, and nobody was answered.
2. A and B stored that entry, and a payment was acknowledged. C was behind. B has come back on a copy from just before it.

Going on is right in the first, and loses an acknowledged payment in the second. A read error may pass, so A may yet supply it. The vault can't settle this, since it may lack the last second. An earlier rule that went on [did lose payments](read-errors-let-old-copy-serve.md), and was undone.
So an operator, who knows whether a disk was put back, must vouch. No new fix was tried.

**Tests.** `raftgroup.TestLimitPeersWaitForAnUnreadableLogThatIsLongerThanTheirs` is the first history. `TestUnreadableReplicaShieldsWhatOnlyItHolds` is the second.
