# A link with short passes took its opposite's loss for ever

**Found by** a tester (a model), in a fix of the same day. The uplink lost 1% and was lit for 270 s at a time, and the downlink lost 80%. Earth ran the uplink as if it lost 81%, and finality fell behind by half a minute each minute.

**Cause.** To keep [a slow link's first reports](live-entries-wait-two-round-trips.md#the-last-minutes) from making it look healthy, the sender preferred the opposite link's loss until the link had been lit for 5 minutes. This one never was.

**Fix.** That rule is gone, and the sender goes by the link's own figure as before. The harm of those first reports was only that shards in flight were written off, so it is that which now waits for 5 lit minutes.

**Test.** `TestALinkWithShortPassesGoesByItsOwnLoss`, which failed with the rule.

**Cost.** On a long link with such passes, shards that were sent in a bad spell count in full until a report speaks of them.
