# A feed from a position missed the expiries of requests that were stamped ahead

**Found by** a tester, a model. During a planned conjunction, a feed gave the dark outpost's request and never its expiry.

**Cause.** Every outpost's expiries began at the latest acceptance time at that position. A request that lies later in the order can have been accepted, and have expired, before that.

**Fix.** From a position or a stamp, an outpost's expiries begin no later than the first entry that the feed has of its stream or the home's. If that entry has not come, they begin where the stream has been heard up to.

**Test.** `holding.TestAFeedFromAPlaceInTheOrderGivesTheExpiriesOfItsRequests`.

**Cost.** Such a feed can also give a true expiry from between that time and its start, of a request that it doesn't list.
