# After an upgrade a favor made no promise, and the alarm was missing

**Found by** a model that tested [the limit of two days](n35-unchecked-favor.md).

**How it showed.** The third release loaded a favor with a gap of 46 hours. After the upgrade Mars neither promised nor raised `contact_plan`. For a longer gap the alarm cleared by itself.

**Cause.** The promise and the alarm each had a rule of their own. The promise went by its whole reach, which adds the notice, the drain and a backlog to the gap. The alarm went by the wait one day ahead.

**Fix.** Both ask `overreaches`. The alarm puts that to each promise of the coming day, from the same walk through the plan as `contacts load` makes. So it also covers a plan that has a limit of its own,
and that a changed network file has pushed beyond it.

**Wrong guess.** One look at the route a day ahead seemed enough, since such a gap is longer than a day. With a notice and a drain of 24 hours each, a gap of 10 hours overreaches too.

**Test.** `sim.TestAFavorThatWillMakeNoPromiseHasAnAlarmUntilTheGap` failed before in all three cases. The script holds.

**Cost.** The walk is made once a minute, so the alarm can be a minute late.
