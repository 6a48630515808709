# A replica that was down as a link went dark was called sick

**Found by** a tester (a model). One of Mars's replicas was down for some seconds, in which the link to Ceres went dark. Earth still relayed Ceres's reports. Once the replica was back, `slow_replica` said
that it alone was not heard by Ceres, for as long as the link stayed dark. No payment was affected. 3c9c54b does the same.

**Cause.** The far end misses a slot once it has heard a peer's calls four times since that slot's last. When no calls come at all the count stands still, and its last verdict went on being reported.

**Fix.** The count starts afresh once no replica has been heard for as long as makes one missed. That is also how long a replica must have been calling before it believes such a verdict.

**Wrong guess.** Disregarding the verdict while the link is dark would hide the case that calls are for. Only the leader lights a link, so one whose leader alone is cut off is dark too.

**Test.** `TestAReplicaThatWasDownAsALinkWentDarkIsNotUnanswered`, which failed without the fix.

**Cost.** None. The far end can't know to how many of its addresses calls go, so it allows for all. On a narrow link, where that spaces them out, the old verdict can last up to four times as long as it need.
