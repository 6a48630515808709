# After a pause of a whole outpost, a payment was dated before the pause

**Found** by a tester (a model), first in a recorded storm on a host that stalled. It came with [the vote on clocks](clock-file-trusts-other-uptime.md), and was never released.

**Cause.** A heartbeat that had waited in the leader's socket counted as a fresh vote, and outvoted the leader's right clock by the length of the pause.

**Fix.** An outvoted clock gives no reading until votes have gone on outvoting it for two wall seconds. An old heartbeat can't do that, and the next fresh one ends the doubt.

**Test.** `TestAVoteThatWaitedThroughAPauseDatesNothing` failed before.

**Cost.** A leader whose uptime jumps takes no payments for two seconds. After a pause it waits for one fresh heartbeat.
