# Finality could stand still with no alarm

**Found by** testers (models), in most of the bugs of links. `status` and the console showed nothing wrong while a lit link delivered no backlog. Only a Prometheus rule did, an hour later.

**Cause.** Each alarm watched one cause, and none watched finality itself. The rule worked that out from two metrics. By its terms it also fired in a planned gap that followed an unfinished catch-up.

**Fix.** The leader counts the mission time in which the final stamp has not moved although the watermark that it waits for should be arriving, by light times, the contact plan and planned conjunctions.
If it has every watermark, all the time counts. Beyond an hour it raises the alarm `stalled`, which crosses links like any other. The replicas pool the count in their heartbeats, so all give the same answer, and restarts don't clear it.
The rule now passes the alarm on, and keeps its old terms only for an outpost on the third release. A second one, `MeridianStreamFallingBehind`, keeps what else the old one caught: a stream that loses ground without stopping finality.

**Wrong guesses.** A flat hour raised the alarm in a healthy catch-up on a very narrow link, where one group takes longer than that. The limit now adds the link's time for a group of each stream.
Judging the whole wait afresh at each look was not built, since a plan that explains it can be replaced before the backlog begins to arrive.

**Tests.** In `sim`: `TestEveryReplicaRaisesTheAlarmWhileABacklogNeverArrives`, `TestOnlyAnOverrunRaisesTheAlarmInAPlannedSilence`, `TestTheAlarmOfAMissedPassStaysThroughTheNextGap` and `TestALongCatchUpRaisesNoAlarm`.

**Cost.** About 45 bytes in each replica's description of itself, five times a second. It is on no payment's path. An unplanned conjunction now raises an alarm at every outpost after an hour.
