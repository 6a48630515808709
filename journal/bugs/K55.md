# A wrong contact plan cost a one-way ring nearly three laps

**Found by** a model, with seed 1000001 of `TestLopsidedNetworks` at speed 1 ([release check](../release-check.md#fresh-seeds)). A model fixed it.

Two laps are the least: a report must go round to tell the sender, and its entries must then go round. The rest was waiting at relays.

| Cause | Fix | The scripted case | The seed, on e175e0c4 |
|---|---|---|---|
| The limit | | 12:40 | 13:09 |
| Before | | 14:10 | Failed |
| Each relay looked for the news only once a round, and the flood that was to pass it on could leave out the reports | It looks at every tick, and sends every report at once | 12:10 | 16:30 |
| A resting link held other outposts' reports for 5 minutes or more, so an unrelated repair waited too | A link with no opposite relays them as usual. Any other sends them all with each flood | | 13:10 |
| A long link waited 10 to 20 s before it passed on repaired entries | One with no opposite and no backlog does so at once | 11:21 | 12:31 |

**A wrong guess.** We took the scripted case to stand for the seed. It has only the first cause. Other fixes had also changed what the seed draws, so that it passed before any of this.
So the last column is of e175e0c4 with only these changes.

**Tests.** `link.TestAWrongGapCostsAOneWayRingLittleMoreThanTwoLaps` was the marked test, and has its limit. `sim.TestALongRingWithAWrongContactPlanConverges` keeps the seed in CI.
`link.TestAWrongGapDoesNotHoldUpOtherRepairsOnARing` has the second cause.

**Cost.** A one-way link sends announcements every 10 to 40 s in a gap, in place of every 5 minutes.
