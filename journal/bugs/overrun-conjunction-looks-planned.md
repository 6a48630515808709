# An outpost that did not come back was still shown as in its conjunction

**Found by** a model that tested the console as staff.

**How it showed.** An hour after the planned end, with Mars's links still dark, the page was amber and named an end that had passed.

**Cause.** The page worked out for itself what a plan excuses, by another rule than the estimates'. It counted a plan as in force through its drain,
and lent the home's plan to every silent outpost. `status` did not say at all who was dark.

**Fix.** `replica/news.go` gives one verdict on each outpost: current, late, in a gap, in conjunction or dark. A conjunction excuses a silence only if
it separates that outpost from this one and the silence was no outage yet when it began, and only until news from its end is overdue. The outpost's
verdict on itself is what all the other silences have in common. The status carries the verdicts, and the console and `status` word them.

**Wrong guess.** The first version judged the start of a relay's conjunction by the light time of the outpost behind it, and called that outpost dark.
It is the relay's light time that counts.

**Tests.** `replica.TestOneVerdictOnEachOutpost`, `cli.TestStatusGivesTheReplicasVerdictsOnceEach` and
`console.TestAConjunctionExcusesOnlyItsOwnTime`.

**Cost.** A blackout that starts over five minutes before its plan shows as dark throughout, as it did in the estimates. While the leader is of the
last release, which gives no verdict, the page shows a conjunction as dark.
