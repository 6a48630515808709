# A feed reads all of its account's dated payments after each release

**Open.** A tester, a model, found it by reading. Another model repeated it on real processes. It costs only time.

**How it showed.** Two outposts of one replica ran under `meridian up`. One account was paid dated payments, and all were released. A payment to another account was then released each second, and after each the feeds of both were read from their cursors.
Each figure is the median of seven calls, in one run on a shared machine.

| Dated payments that the account was paid | Its feed at its home | At the other outpost | The other account's feed |
|---|---|---|---|
| 0 | 1.5 ms | 0.9 ms | 1.1 ms |
| 100,000 | 15 ms | 27 ms | 1.6 ms |
| 400,000 | 68 ms | 107 ms | 1.6 ms |
| 1,000,000 | 167 ms | 321 ms | 1.5 ms |

**Cause.** The calendar lists a payee's dated payments by stamp, and any of them can have the latest date. So `dating.ReleasedTo` reads them all. Away from the account's home, an empty page reads them again to find the next release.

**Fix.** None was coded, since neither way is small. A list by payee and date, or the latest date in each page's heading, would change the stored calendar.
Reading the outpost's list by date needs no new format, but every feed would then read every account's releases, which is what the list by payee avoids.

**Test.** `dating.TestKnownIssueAFeedReadsEveryOldDatedPaymentAtEachRelease` counts the reads.
