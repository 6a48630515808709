# Voting only from a current disk (R10)

## Choices

The witness compares a count of log records. Term and last index would not do, since a follower's
last index falls when a new leader overwrites its tail.

A replica with no witness may have forgotten acknowledgements and votes, and its peers may still be
counting them. So it answers nothing in Raft until they have echoed a random number from this start.
A peer echoes only after syncing all that it had queued, so its answer covers any entry that the
forgotten acknowledgement was for. The replica then votes for itself in their term, to use that vote
up.

Voters are replaced one at a time. With two of five removed, two disks would be a majority.

## Going on without the last peer

With five replicas, a rebooted one should not have to wait for a peer that is down. But that peer may
be a candidate, and hold a vote that the rebooted replica has forgotten. The first release went on
after hearing a leader and a majority, and reasoned that no campaign lasts as long as a reboot. A paused
one does. In `TestForgottenVoteElectsNobody` the forgetful replica helps the old leader to commit, a
delayed request brings the candidate its third vote, and it was elected without those entries.

| Option | Cost |
|---|---|
| Wait for every peer | With one replica down, a reboot takes out a second until an operator vouches |
| Rejoin under a new id | Safe, but it throws away a disk that is nearly always sound, and copies a snapshot |
| Use up the next term's vote too | Not safe. Pre-votes let a candidate climb any number of terms while the majority stays in its own |
| Wait for an entry that the candidate can't have | One entry and a round or two of hellos |

We took the last. The leader's first echo shows a log that covers all that it had ever sent, so any
later entry is newer than every campaign that the replica could have voted in. Once a majority holds such
an entry, in the leader's term, none of them will vote for the candidate, and the rest are too few. No step
of that mentions time. An empty disk never had the gap, since the removal of its id is such an entry.

An idle leader adds an empty entry for the purpose. Messages are unchanged, and the first release skips empty
entries, so the two run together. Under a leader of the first release, the replica waits for the next ordinary entry.
Elections are untouched, and a killed leader still costs 11 ms in `TestFailoverGaps`.

## What the random test found

`TestRandomFaults` runs the group alone on simulated time, with 40 faults a seed: kills, pauses,
one-way isolation, lost and late messages, slow disks, power loss with torn writes, failures inside
any file operation, and wiped, old, flipped, truncated and missing files. Six seeds failed in the
first 25,000. None lost an entry from a group with peers; the first row lost a sole replica's files.

| Seed | What happened | Fix |
|---|---|---|
| 231 | A kill between making a folder and syncing its parent, and later a power loss, lost the folder | `MakeDir` syncs the parent even if the folder exists |
| 640 | A failed sync of the next segment was reported seconds later, when it was needed | It halts the replica at once |
| 1355 | The leader's snapshot was damaged and the others' were too old, so a follower never caught up | The source checks what it serves, hands over and rejoins |
| 1347 | After a power loss a learner had the longest log. Nobody would vote for less, and it couldn't stand | Learners get only committed entries |
| 14467 | The leader died as a promotion committed. The voters with the longest logs didn't know, and never asked the new voter | Leaderless replicas take the commit index from each other's hellos |
| 12748 | A late request to rejoin removed a replica that had since been restarted | A request must come from one process for three ticks |

Seed 1347 took three tries. Holding a learner's entries until the leader had synced them failed when
the leader's disk was the one lost. Having learners hide their logs failed when the log held an
uncommitted promotion.

A fix shifts the random draws, so a kept seed need not reach its old fault. The first test that we
wrote for seed 14467 passed with the fix removed; it needed a slower disk to fail.

## Planted bugs

Each was run against the named tests and 300 seeds.

| Bug | Seeds that failed | A named test that failed |
|---|---|---|
| Acknowledging without a sync | 291 | `TestRestartsLoseNothing` |
| Reading without ReadIndex | 282 | `TestIsolatedLeaderFailsRequests` |
| Trusting a disk that has no witness | 4 | `TestStaleReplicaDoesNotVote` |
| Voting for a log behind what the peers showed | 2 | `TestStaleReplicaDoesNotVote` |
| Ignoring a witness that is ahead of the disk | 2 | `TestStaleReplicaDoesNotVote` |
| Not checking the leader's record of the disk | the run panicked in Raft | |

Random faults seldom line up three replicas as R10's case needs, so the named test carries that rule.

## A state machine of its own

The rules were methods of the group and the replica, and shared their fields with elections and writes. They are now package `disktrust`, which has no I/O and no clock, and whose tests are scripts.
A model made the change. To show that nothing else changed, it hashed every message and its time in each simulated group of raftgroup's tests, with 300 random seeds, before and after.
Of 777 groups, 775 had the same hash. The other two hold data from before format 5, whose code for running beside old releases was deleted at the same time.

## A review on real processes

After the rules had moved to `raftgroup/disktrust`, another model ran outposts of three and of five, mixed with replicas of 09e19816, through 135 kills, reboots, power cuts, wiped disks and old copies.
A reboot was a kill with the witness deleted, so the page cache survived. Every replica came back by itself each time, and all 35,835 acknowledged keys kept their ids.
