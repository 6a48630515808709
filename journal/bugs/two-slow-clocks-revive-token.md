# Two slow clocks of three revived an expired token

**Found by** a model, while it followed a lead: that two clocks which are 70 and 50 minutes fast might pass the bound of an hour on jumps.

**The lead was wrong.** On real processes the outpost went 50 minutes ahead, which is the median, and stayed there with each machine down in turn and the fastest restarted. A token of 30 minutes ended, and one of 60 did not.

**What showed instead.** With the signs reversed, payments kept their right dates, but both slow replicas took a token that had expired. The third refused it.

**Cause.** A slow replica had its own vote and the majority's in the median, against the outpost's clock.

**Fix.** A token has also expired once the outpost's clock and any one machine say so. If every machine that is up is slow, nothing tells that from an outpost's clock that has leapt, and tokens go by the machines.

**Test.** `replica.TestSlowMachinesReviveNoTokenWhileOneAgreesWithTheOutpost`.

**Cost.** While an outpost's clock is ahead, one fast machine ends tokens early at every replica, where it did so only at its own. That is by the smaller of the two errors.
