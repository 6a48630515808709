# A replica that came back to its old copy voted at once

**Found by** two testers, both models. One moved a replica's data to another disk. The other moved it to another machine, and also ran it as root for a spell.

**How it showed.** The moved replica and one peer acknowledged 20 payments. That peer went down, and the replica was started from the
copy that it had left behind. It elected a leader with the third replica, all 20 payments were lost, and their ids were given out again.

**Cause.** The witness was named after the data's path, so the one at the old path stayed, and agreed with the old copy. More deeply,
a witness proves only that the disk is no older than when this user last ran it on this machine, and that was taken for proof that it is current.
The check also passed a disk that was any number of writes ahead.

## The fix

The witness is named by network, outpost and slot. It counts only if the disk is as it last saw it, or one write ahead, as a kill during a sync leaves it.
What a machine can't know, the peers now do. [The format's page](../../docs/formats/raft.md#placements) has the rules for placements.

A replica with no witness votes only once its new number is stored by every peer, or by a majority of current ones. Of 2k peers, at most k − 1 then lack it.
A replica with a witness votes only once k peers have answered this process and shown no later number. So one of them knows. Three things keep that true:

- A peer counts only if it can't have lost the number: it has a witness, or has heard its own peers since it had none. A rebuilt one takes the numbers from k current peers.
- A peer doesn't count if anyone has shown a later placement of its slot. Otherwise two old disks of five, and a peer that missed both moves, would back each other.
- Raft's messages name their sender's placement. That stops a process which was only paused while its copy ran.

**What else was weighed.**

| Idea | Why not |
|---|---|
| Peers only refuse an earlier number | With five replicas, a candidate that missed the move counts the old disk's vote, and gets its third from a peer that knows |
| Peers remember each id's highest sequence number | No peer that is up need have heard the last one |
| Keep the numbers only in the witnesses | After a power cut at every machine they start again, and the old machine's is then the highest |
| Put the placement in the log | An unsure replica could commit nothing after a power cut at every machine |
| One witness for all users | A file that root has left can't be written or removed by the service's user |

At first a second process of the same slot on one machine was refused. That stops a replacement beside a process that hangs on its dead disk, so it now does without a witness, and
a lock on the data folder keeps two processes from one disk (`TestTwoFoldersCannotShareTheirData`).

At first a peer also wrote a record of its log for each new number. One with no room at all then exited, and the rebooted replica waited for it. Now only the small file is written, and
on a full disk the witness alone keeps the numbers (`TestPeerWithAFullDiskStillKeepsAPlacement`).

**What it can't do.** A vouch goes on without a peer, which then [can't expose the old machine](vouched-move-leaves-old-witness-good.md).
If a majority of the replicas all come back on old disks with their old witnesses, and had moved at the same time, no disk that is up knows of it.
Nor does an outpost of one have anyone to ask. With five or more, a process that was copied while it ran is stopped by its first heartbeat from a peer that knows, or by a candidate
that has had one. A candidate that has had votes but no heartbeat from any such peer would still count it.

**Tests.** `TestStaleWitnessDoesNotVote` (three, five and seven replicas, also with every machine rebooted and every peer rebuilt meanwhile) and `TestPausedOriginalDoesNotVote`
fail with the checks taken out. `TestTwoStaleWitnessesDoNotVote`, `TestVouchEndsEarlierPlacements`, `TestDiskThatReturnsWithNewsIsKept` and `TestAnyMajorityOfRestartedReplicasServes`
hold the other rules. `TestRandomFaults` now moves replicas and moves them back, and passed 1,500 seeds.

**Cost.** A restarted replica waits one round trip to a peer, and shows as `waiting` until a majority is up. After a reboot it waits for one more sync at itself and at each peer.
Each Raft message is about 5 bytes longer, and each heartbeat about 20. A step back to the last release counts as a reboot.
See also [costs.md](costs.md).

`TestQuickCommitsAreNotGathered` failed after this change, which shifts the simulator's random draws. It was wrong: its network lets one append overtake another, which no connection does, and
it passed by the luck of its seed. Of 40 seeds, 3 fail it before the change and 4 after. `TestNoTimerHoldsUpAQuickCommit` has the same load and limit on 16 seeds, with appends in order, and replaces it.
