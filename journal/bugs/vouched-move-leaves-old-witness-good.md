# After a vouch for a moved replica, its old machine and the absent peer can serve without the later payments

Still open. We know of no fix that lets any two of three replicas serve, but see the end.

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

**A tester, a model, found a way that this overlooks:** a lease. A witness could expire some time after its process stops, and a vouch for a moved replica wait that long. The price is a vouch after any long stop with a peer dead. It has not been tried, so a fix may exist after all.
