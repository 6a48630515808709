# `spendable_by` was early by one commit

**Found by** a tester, a model, on real processes. Reads showed a payment as unreleased up to 20 mission seconds after its `spendable_by`, at 60x on a busy disk. Credits from other outposts were `incoming` after theirs.

**Cause.** The time was the clock reading in the step's command, which is taken before the step is proposed, and rounded down. The money can be spent only once that step is committed.

**Fix.** From format 6, a credit and a release get the next step's reading, since the leader proposes a step only once the last is applied. A read adds a tick. A read between the two steps gives its own clock, since a wait for `spendable` returns just then.
A release that is made while the clock is in doubt now gets the time at which the doubt ends, as other credits did.

An undated payment within one outpost keeps its `accepted_at`. No read shows it before it can be spent, though a balance that is read during its commit lacks it. A later time would take a record for each command.

**Test.** `dating.TestSpendableByIsAfterEveryReadThatShowedACreditWaiting` fails if either half of the fix is left out. The tester's script holds.

**Cost.** The record of spendable credits and the calendar change in format 6. Times from format 5 gain only the tick. A release that a restore gets back from a peer has the time at which the restore ended, as other credits do.
