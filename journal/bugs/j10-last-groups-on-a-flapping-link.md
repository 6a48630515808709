# The last groups of a backlog gain a few shards at a time on a flapping link

**Open**, as a miss of a ratio. A model found it in a benchmark. A backlog of about one light time took 1.5 to 1.6 times its floor on a link that flapped one way, and up to 2.1 times
at 7 minutes lit and 4 dark. `TestKnownIssueAFlappingLinkIsFarFromItsFloor` is of this kind.

**Cause.** The link simulation was traced at the benchmark's scale, 7.5 million payments at 250 kbit/s, where three seeds of each rhythm take 1.24 to 1.42 times the floor. The link is full throughout, and shards that
Mars lacks arrive in every lit spell. So it is no stall. Three things add up:

1. A sender hears of an outage 22 minutes late, or 44 if only its own direction is dark. Such a backlog is over by then. So it counts on shards that were lost, no group looks short, and it sends only extras.
2. Extras go to the group that was *sent* least for its size. Each of about 25 groups gets a turn every few minutes, and a turn is one run that leaves within seconds. So a turn arrives whole or not at all, and a group whose
   turns fall in step with the outages gets nothing for several of them. One lacked 122 shards from minute 42 to 48, and another 7 from minute 52 to 60.
3. The catch-up ends with the unluckiest group. By then nearly all extras go to groups that are whole already, which the sender can't know either.

The real processes were not traced. Their longer waits fit a group that got no lucky turn until a report named it, a round trip later.

**Why it is left.** A shard helps only its own group. Parity across groups would make any lit second count for whichever group is short, but it is a new format, and gains only speed.

**Other misses of the same kind.** `TestKnownIssueAShortOutageNearTheEndOfABacklogCostsMuch` and `TestKnownIssueALongOutageJustAfterTheFloorHoldsUpTheLastEntries` are outages that the sender can't know of in time, and
[groups](../groups.md#extra-shards) has their figures. In the second, the last 54 shards wait out 46 minutes of darkness.
