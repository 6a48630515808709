# At a third outpost, a feed gave a dated credit as pending and never as final

**Found by** a tester, a model, in a recorded storm. [An earlier fix](feed-from-later-never-final.md) left it. The feed had `since` and `unreleased`, and the credit had been released before `since`.

**Cause.** Whether a credit from before `since` belongs to the feed went by the payee's home's releases that were held so far. So the answer changed when that release arrived.

**Fix.** A credit whose release time is `since` or later always belongs. Away from its payee's home, any other is judged only once, when it is final.
It is then given unless its release is [known to be earlier](feed-since-gives-earlier-releases.md).

The [model of reads](reads-against-a-model.md) got such feeds too. It showed that a leaver's early release, which reads don't show, kept a credit out of a feed that started later. That no longer counts.

**Tests.** `query.TestAFeedAtAThirdOutpostGivesACreditAsFinalOrNotAtAll` failed before, and so did `sim.TestRandomReads/leavers-7`. The tester's script holds.

**Cost.** Away from home, `unreleased` doesn't show a pending credit whose acceptance and release time are both before `since`.
