# After a vouch for a moved replica, its old machine and the absent peer can serve without the later payments

Still open. No fix lets any two of three replicas serve.

**Found by** a tester, which was a model, in the fix for [stale witnesses](stale-witness-after-move.md). C is down. A is moved, and truthfully vouched for. A and B acknowledge 20 payments.
B goes down, C returns after all, and A is started on its old machine, which has not rebooted. They serve, and payments are lost. The last release does the same.

**Cause.** A placement is safe because a majority of the others has stored it, which of three is both. A vouch exists to go on without one. B does store the new placement, and refuses the old machine, but B is down.

**Why nothing can fix it.** Take a second history, in which C goes down, A is stopped, B dies for good, and A and C are started again. Old A and C have the same disks, witnesses and messages in both,
since all that differs happened while neither ran. In the second they are a majority with sound disks, and must serve. So they serve in the first. Each way out gives up one of those facts:

| Idea | Outcome |
|---|---|
| The vouched placement must be stored by its live peers | It is already. They are down when it matters |
| It must be stored by a majority of the others | That is the wait which the vouch is there to end |
| The vouch removes C's id, or takes a new lineage | Neither old A nor C hears of it |
| Replicas that were all down wait for every peer | One dead machine and two restarts would stop an outpost. C may also have been only cut off, and then any cut with a restart would |
| A clean stop ends the witness | The same for any planned restart while a peer is down, and a replica that was killed can be moved too |
| No vouch for a disk that has moved | If C is really gone, that leaves a restore, and old A and C would serve beside that too |

So it is the operator's word that must cover it. The vouch says that the absent peer is gone for good, and here it was not. The runbook and the promises now say what that asks. That is no fix.

**Test.** `TestKnownIssueOldMachineAndAPeerThatMissedAVouchServe` passes while it shows.

## A lease

A tester, a model, saw that the table overlooks time. A witness could expire some time L after its replica last had a majority, and a vouch could wait for L. We worked this through and did not build it.
It would turn the test, and leave the loss:

- **Old A need never stop.** Let A and C serve throughout, cut off from B. A's disk is copied while the outpost is idle, started beside B, and vouched for. A and C see just what they would if B had died,
  so they renew each other's leases and must serve. A's copy and B see just what they would if A had been moved and C had died, so after any L they must serve too. No clock tells these apart.
- **A suspended machine doesn't count the time.** A virtual machine that is paused, copied and later resumed may show that none has passed. No other promise rests on a clock, for this reason.
- **It asks for more vouches.** With one peer dead, any stop longer than L would need one, and a vouch is the only step that can lose payments. A vouch after a plain reboot would wait L as well,
  since a clone can't be told from the machine that it was made from.

So the only rule that closes the whole kind is to have no vouch, and then a reboot beside a dead peer ends in a restore, beside which old A and C serve just the same.

## The strongest rule, tried

We later built the most cautious rule that there is: a witness stands only once every peer has been heard. It turns the test, and fails in both of the ways that the argument predicts.

- An outpost with one dead machine no longer survives a restart. `TestTwoKilledAndOneRestarted` and `TestAnyMajorityOfRestartedReplicasServes` fail.
- The loss stays. With old A paused and not stopped, and C cut off and not down, neither ever starts, so no rule for starting is asked. They elected a leader that had 31 of 51 acknowledged values.

It was undone. What did change is that [a copy no longer starts beside its original](copy-of-network-locks-original-out.md) on one machine.

## Every kind of fix

We looked once more, after [upgrades were guarded](old-machine-beside-an-unaware-peer.md) by a wait, for a wait that would serve here. That one is bearable because it ends with the upgrade. This one would never end.

Two majorities, {old A, C} and {new A, B}, share no process. One of them must refuse, and it can go only by what it can see. That leaves four kinds of fix.

| Who refuses, and on what | Why it can't |
|---|---|
| Old A and C, on their own disks, witnesses, clocks and messages | These are the same as when B has died and nothing was moved, even if neither ever stops. To refuse is to need all three replicas for every payment |
| Old A and C, on the word of someone outside: another outpost, or a client | An outpost must take payments with all its links dark, and from a client that has never called it |
| New A and B, on what they can see | That is the same as when C and A's old machine are both destroyed. To refuse is to stay down for good with two sound disks of three. A restore serves again, and so has the same loss |
| New A and B, once they have stopped old A or C | Neither can be reached, or there would be no vouch. Only the operator can get at those machines |

So whatever lets an outpost outlive one dead machine and one move has this loss, if the machine was not dead. The runbook has the operator make it so: delete what the moved replica left behind, and empty the absent peer's data before it starts. Either is enough.

This argument assumes that the outpost has no store off its own disks. [The vault](../vault.md) is one, and catches this case while it is in reach.
