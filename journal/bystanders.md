# A restore asks the outposts that have no vote

A model wrote this.

## The problem

A closing leaves out an outpost whose join nobody holds, or whose last entry is final. Both copy every stream, so either could hold the only copy of an acknowledged payment, and the restore dropped it.
That showed [in the simulator for a leaver](bugs/seed-27010910.md), and [on real processes for a newcomer](bugs/restore-drops-what-a-joining-outpost-holds.md).

## The options

| Option | Result |
|---|---|
| Give them a vote | Tried twice before. For leavers, 4 of about 110 seeds failed for new reasons. For newcomers, restores waited for ever for a slot that never ran |
| Wait for the entries that a leaver has reported | Tried before. It kept nothing more, since an old report says nothing of the newest entries |
| Let them take in no entries | Not built. It keeps the promise by having fewer copies, and they are relays |
| Ask them, with no vote | Kept |

The first attempts took two questions for one: who must agree, and who may hold entries. Only the second had the wrong answer.

## The rule

An outpost that a ballot leaves out, and that has not retired, is a **bystander**. The closer chooses no cut until each has reported since the loss, and until it has what each holds. A report is that new if it echoes the rank of every restored outpost.

This only delays a proposal. No message changes, so a bystander may run the sixth release. A closer on that release asks nobody, as before.
The wait runs beside the promises, so it adds no round trip. It costs the bystander's own round trip if that is the longest.

A slot that never ran looks like a dark newcomer, so only an operator ends the wait, with `meridian outpost excuse`. That word is the closer's replicated state, and lasts for one restore.
We didn't spread it with reports, since that takes a new message. If another restored outpost becomes the closer, its alarm asks again.

## What else had to change

| The copy was still lost if | Now |
|---|---|
| The leaver was restored too. It stopped before it had checked its backup, and so sent none of it | It checks its backup and raises its rank first |
| The leaver stayed dark for an hour before the restore began, and the members closed its links | Its silence counts only up to the frontier, which a destroyed outpost holds still |
| The leaver's word that it has retired overtook its entries | A member waits with that while it has promised a ballot, or until it has what the leaver held (see the review). We found this one by reading, and a test then showed it |
| The sponsor was lost before it wrote the join, and nobody else knew of the slot | A folder remembers a slot from the moment that it is given |

## What is not asked

An outpost that has retired has no links, and its machines may be gone.
A newcomer is overlooked if no outpost, folder or network file [knows of its slot](bugs/K1.md).

## Checks

`model/bystanders.pml` has the rule, and breaks without each of its four parts. The simulator's storms now count a bystander's copy as safe, unless it had retired before the loss. No storm has an operator who excuses anybody, so each also shows that the wait ends by itself.

Seed 27010910 fails at 09e19816, and passes there with only the closer's rule added.

| Storm | Seeds | Result |
|---|---|---|
| Joins and leaves with restores | 1001 to 1100 | All passed, the four that a vote had broken among them |
| Joins and leaves, moves, and upkeep with restores | 21 runs each, from 2001 | One showed [a ballot that nobody followed](bugs/leaver-bids-unheard.md) |
| Joins and leaves with restores, and upkeep with restores | About 120 runs, from 5001 | Two showed [a leaver that never retired](bugs/restored-newcomer-never-retires.md) |
| After both fixes: joins and leaves with restores, and restores from every copy | 90 each, from 8001 | All passed |
| After both fixes: upkeep with restores | 35, from 2001 and 8001 | All passed |

On real processes, a newcomer on the sixth release held the only copy of a payment. The restore waited until its link returned, and kept the payment. In a second run we excused the newcomer, which later listed the payment and raised `given_up`.

## The review

Another model reviewed this.

**A leaver that retired within five minutes of a loss took a last copy with it.** A member waited only for the entries of a home that had been silent that long.

| Option | Result |
|---|---|
| Wait until the member has all that the leaver holds | Not kept, since a leaver that stays ahead of a member on a busy stream would never retire. That is by reasoning: three tries in the simulator, with light traffic, all retired |
| Wait for what the leaver held when it was first seen ready, and for any more of a silent home's | Kept, in `replica/last_copies.go`. `sim.TestALeaverThatRetiresJustAfterALossHandsOverALastCopy` kept 13 of 6,669 entries before |

The storms now count every copy at a leaver that had not retired at the loss. 100 seeds of joins and leaves with restores passed, from 42001. A member on the sixth release still closes the links at once.

A second reading found two more gaps, both now closed. A leaver that was silent for an hour lost its links even after a loss, if the lost outpost had promised that hour, since the frontier then moved on.
Its silence now counts only up to every member's last report. And a member kept the counts from when it first saw the leaver ready, though a restore might hold that leaver up for weeks. It now takes them anew when the leaver freezes, thaws or learns of a closing.

These held on real processes:

- The sixth release's `pay` met `payee_in_doubt` with a single payment, a sheet and an atomic sheet. It calls such a row refused, and exits with 1. The same command paid it once after the restore, and so did runs that changed release in between.
- Mars was restored from a vault of format 6, while Earth ran the sixth release and one of Mars's replicas was down. The excuse was taken, and finality went on.

A newcomer whose join is written has a vote, though `status` still calls it joining. The manual seemed to say that it can be excused, and now says what to do.
