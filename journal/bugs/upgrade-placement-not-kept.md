# A machine that a replica had left before the upgrade could still vote

**This fix has since been replaced** by [one rule](old-machine-beside-an-unaware-peer.md), and so have its tests. What follows is how it stood.

**Found by** a tester, which was a model, with two scripts. In both, mars/2 was moved under the third release, and its old machine kept its copy and its witness. All three replicas were upgraded.
Two acknowledged 20 payments and went down, and mars/3 came back beside the old machine. All 20 were lost, and their ids were given out again. The third release loses them too.

| Script | The old machine ran | Cause |
|---|---|---|
| `upgrade-placement-not-kept` | This release | An inherited witness has no placement, and stood wherever the peer knew none. mars/3 had been down since before the first was drawn |
| `old-machine-old-program-votes` | The third | It trusts its witness at once. mars/3 took its votes, although it had heard that replica run this release |

## The fix

**An inherited witness needs evidence.** The third release leaves two machines whose witnesses look alike, so a peer's silence about placements proves nothing. But a replica with no witness must be heard by its peers before it votes,
so a peer that has been running has heard each machine of the slot in turn. It tells the upgraded replica how far the last one's log had come, provided that it heard that log grow. A disk that was left behind is shorter than that.
With no such word the replica counts as rebooted, unless a peer still runs the third release, beside which nothing is guarded anyway.

**An earlier release is ignored where this one has run.** Each replica stores which slots it has heard running this release. A real step back finds no witness, so its first hello says that it is unsure, and that clears the bit.
A process that calls itself current from the start has a witness from before the upgrade. Its hellos and Raft messages are dropped, and `status` says why.

| Idea | Why not |
|---|---|
| Vote only once every peer has stored the first placement | An outpost would stop whenever a machine died during a rolling upgrade |
| Ignore earlier releases once the outpost is in format 4 | The peer that matters may have been down when the format rose, and it learns the format only by replaying its log |
| Take any known placement to mean "upgraded", and mark a step back in the number's lowest bit | We built this, and saw that it breaks a plain second try. Two replicas step back, so the first never hears the second do so. Upgraded again, it ignores that peer for good |

The stored bits would go stale in the same way. So they are dropped if `state-of-log` is missing, which an earlier release deletes as it starts.

A tester found [three holes in this](move-with-step-back-unguarded.md), which are closed.

**What it can't guard.** A peer that runs the third release, or one that has never heard the replica run this one while the old machine runs the third. To that peer the outpost is still in mid-upgrade with one machine dead.

**Tests.** `TestMachineThatWasLeftBeforeAnUpgradeDoesNotVote` and `TestEarlierReleaseOnAMachineThatWasLeftIsIgnored` fail with either rule taken out. `TestPeerThatSteppedBackUnheardIsNotIgnored` has the second try.
In these a replica only acts as the third release. Both scripts run the real one, and hold.

**Cost.** A replica that is upgraded while one peer is down and the other has just restarted on this release waits for the first, or for a vouch. Heartbeats are a few bytes longer.
