# A feed gave a credit from up to a minute before its `since`

**Found by** the model that fixed [the larger fault](feed-since-gives-earlier-releases.md), by reading. Another reproduced it in a test of the ledger, and not on real processes.

**How it showed.** Away from the payee's home, a dated credit that is overdue comes when it becomes final. A feed that started a second later gave it again, unless its home's release had arrived.

**Cause.** The record of when entries became final joins steps that are up to a minute apart, and then answers with the later time.

**Fix.** A second record has only the steps that make such a credit final, each with its own time. Keeping every step's time would fill the first record in under five hours.

**Test.** `query.TestAFeedAwayFromHomeLeavesOutACreditThatBecameFinalJustBeforeItsStart` failed before.

**Cost.** A new part in format 6's snapshots and digests, of at most 640 KiB. It is empty until there is such a credit.

## What is left

A step can't know when it is committed, so it counts as done at the next step's time, plus a tick. A `since` within that second or so counts the credit as later, which loses none. After 16,384 such steps, the closest are joined. A cursor has no such edge.
`query.TestKnownIssueAFeedRepeatsACreditFromTheStepBeforeItsStart` shows it.

We tried giving the step its own reading, with no tick added. That ended the repeat, but a credit whose step was committed just after `since` then came in neither feed. `query.TestAFeedGivesACreditWhoseStepWasCommittedJustAfterItsStart` failed, so we undid it.
Those two tests have the same log and the same `since`, and need opposite answers. So no rule for the second feed alone can be right in both.

One idea is untried: have the first feed hold the credit back until the replica's clock has passed the recorded time. Going by the committed clock would not do, since that shows a step late and so loses the credit again.
Holding back the whole page would delay its other payments, and for as long as the clock is in doubt. So a cursor's reach would have to follow the replica's clock.
