# A leader whose large packets were lost stayed the leader

**Found by** a tester, which was a model. It dropped the leader's packets of over 1,400 bytes. After one batch no payment was answered again, and there was no alarm.

**Cause.** Everything that watched the leader was content with heartbeats, which are small and have their own connection. Nothing watched the commit index.

**Fix.** `watchdog.go` does. [The manual](../../docs/replicas.md#a-sick-replica) has the rules. It keeps two questions apart:

- *May callers wait?* After 1.5 s with no progress the leader acts as if deposed. It tells the ledger that it no longer leads until all its entries are committed, since the stepper
  has never had to cope with a step that was given up and then commits under the same leader.
- *Would another leader do better?* Only if a majority of the others is up, has nothing to write, and gets nothing. It then makes up a message of the next term, as Raft has no other way to step down, and sits out for 3 s.

Followers say in their heartbeats whether a long append is coming in, so a leader with a narrow card isn't deposed. Counting all bytes would be wrong: probes are small and pass, and appends reach a follower whose disk is hung.
A fixed 1.5 s would turn every payment away on disks that take that long, so the wait follows what commits have lately taken. Stepping down at every stall would elect nobody on such disks.

The first version also gave up after 1.5 s when the leader's own write was late. On a busy host that turned a payment away at an outpost of one replica, in `TestAHoldersAnswersAreLimited`.
So the short wait now needs some disk to have the entry, and otherwise it is 10 s (`TestDisksThatAllStallAreWaitedForLonger`).

**Tests.** `TestLeaderWhoseLongMessagesAreLostStepsDown` and `TestLeaderThatSteppedDownReturnsIfItMust` fail without it. `TestSlowLeaderThatWorksStays` guards the other side.
`TestRandomFaults` has four new faults: loss by size, narrow connections, a cut between two replicas, and a bad sector with a power cut. It passed 2,300 seeds, each ending with every replica a voter that has caught up.
On real processes another replica took a payment 2.3 s after the fault began.

**Not done.** A connection that is stuck in this way is not dialled again, so after the repair it waits for TCP's next try. A follower that only receives badly falls behind without being named.

**Cost.** When a majority of the disks stalls for 1.5 s, or all of them for 10 s, payments get `unknown` and are retried, where they used to wait. Heartbeats are 5 bytes longer. See also [costs.md](costs.md).
