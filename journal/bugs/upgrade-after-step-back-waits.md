# After a step back and a reboot, the next upgrade waited for every peer

**Ended.** [No release before format 4 runs beside this one](../one-release-back.md), so what follows is history.

**Open again, and wider.** The fix below was undone, since [not waiting could lose payments](old-machine-beside-an-unaware-peer.md). Until format 4, every start now waits for all the peers or a vouch.
An old machine looks just like the right one to a peer that missed the move, so no rule can spare the wait in every case. The first test below is now `TestKnownIssueAnUpgradeWaitsForAPeerThatIsDown`, which is expected to fail. The second still passes.

**Found by** a tester, which was a model, on real processes. A replica was upgraded, went back to the third release, and its machine rebooted. Upgraded again while a peer was down, it waited for that peer or a vouch,
and the outpost took no payments. Nothing was lost.

**Cause.** The first upgrade left the replica's placement on its disk and with its peers. The reboot took the witness that held it, and the third release's witness has no placements.
So the inherited witness didn't match, and the replica counted as having none.

**Fix.** Such an upgrade is now like a first one. The inherited witness stands for the disk's placement, the peers must show that they know no later one, and the replica then draws a new one.
It can't keep the old number: the third release draws none when a replica moves, so a machine that it has left may still have a witness with that number.

**The obvious form of that loses payments.** A disk also stores a later number of its own slot when a peer tells it of one. An old copy with an inherited witness would learn the number, be restarted,
and take it for its own. So `placements` now says how far the log had come when the disk took its number. The witness stands for that number only if it has seen a later write,
which an old copy that has been found out never makes.

**What it doesn't guard.** A move under the third release, until the peers have the new number. That is so for a first upgrade too, and [another fix](upgrade-placement-not-kept.md) narrows it for both.

**Tests.** `TestUpgradeAfterAStepBackNeedsOnlyAMajority` failed before. `TestInheritedWitnessDoesNotTakeALaterPlacement` fails with the obvious form. The tester's script holds.

**Cost.** A few bytes in a file of format 4.
