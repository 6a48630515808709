# A feed never gave the expiry of a request that a restore made again

A model wrote this. **Found by** a tester, a model: the feed gave the request after its time had passed, and no expiry.

**Cause.** The restored outpost reported its new clock before it had made the request again, so the feed's place among the expiries had passed it.

**Fix, tests and cost** are those of [a request that was shown as expired during a restore](expired-request-is-paid-after-a-restore.md).
