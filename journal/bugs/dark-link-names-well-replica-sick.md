# A replica that was down as a link went dark is called sick

**Fixed.** Found by a tester (a model). One of Mars's replicas was down for some seconds, in which the link to Ceres went dark. Earth still relayed Ceres's reports. Once the replica was back, `slow_replica` said
that it alone was not heard by Ceres, for as long as the link stayed dark. No payment was affected. 3c9c54b does the same.

**Cause.** The far end misses a slot once it has heard a peer's calls four times since that slot's last. When no calls come at all the count stands still, and its last verdict went on being reported.

**What failed.** The count was started afresh once no replica had been heard for four calls' time. That cured the script, but the same day another tester (a model) showed a worse bug: with passes that are never
up together, the verdict was erased before any report could carry it. A leader that alone was cut off then kept the lead for good, and finality stopped. A contact that was slower than the file said did the same. So it was undone, and
`TestALeaderThatIsCutOffFindsOutThoughPassesAreNeverUpTogether` now guards that case.

Disregarding the verdict while the link is dark would be as bad. Only the leader lights a link, so one whose leader alone is cut off is dark too.

**The fix.** A report and a call say when the last call was heard, and a replica disregards a verdict from before it began to call. [The field](../one-release-back.md#a-replica-that-was-down-as-a-link-went-dark) needed no new format.

**Test.** `TestAReplicaThatWasDownAsALinkWentDarkIsNotUnanswered`, on a short and a long link, through the link's return.
