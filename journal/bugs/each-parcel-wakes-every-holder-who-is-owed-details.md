# Each parcel wakes every feed that waits for details

**Found by** a tester, a model. **It is open.** While 10,000 feeds waited with `late_details`, ten unrelated payments a second took over three cores, and delayed other holders' news by 400 ms.

**Cause.** `detailing.Waiters` knows only the accounts that wait, and wakes them all for any parcel.

**Not fixed.** It should keep each waiter's streams and numbers. A read adds its account before it knows those, so that no wake is lost, and that order would have to change. It was not tried.

**Test.** `detailing.TestKnownIssueAParcelWakesFeedsThatAwaitAnotherOutpostsDetails`, which counts the wakes and is expected to fail.
