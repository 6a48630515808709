# A feed reads all of its account's dated payments after each release

**Fixed.** A tester, a model, found it by reading. Another model repeated it on real processes. It costs only time.

**How it showed.** Two outposts of one replica ran under `meridian up`. One account was paid dated payments, and all were released. A payment to another account was then released each second, and after each the feeds of both were read from their cursors.
Each figure is the median of seven calls, in one run on a shared machine.

| Dated payments that the account was paid | Its feed at its home | At the other outpost | The other account's feed |
|---|---|---|---|
| 0 | 1.5 ms | 0.9 ms | 1.1 ms |
| 100,000 | 15 ms | 27 ms | 1.6 ms |
| 400,000 | 68 ms | 107 ms | 1.6 ms |
| 1,000,000 | 167 ms | 321 ms | 1.5 ms |

**Cause.** The calendar lists a payee's dated payments by stamp, and any of them can have the latest date. So `dating.ReleasedTo` reads them all. Away from the account's home, an empty page reads them again to find the next release.

**Options.** A model weighed these.

| Option | Verdict |
|---|---|
| A list by payee and date | A new stored list, and a migration. Feeds give releases in order of stamp, so each would need a sort |
| The latest date in each page's heading | A new format, and one payment that is dated a year ahead keeps its whole page in every scan |
| The outpost's list by date | Every feed would read every account's releases |
| Each page remembers, in memory, the stretch around the last question in which nothing of it is due | Chosen |

**Fix.** A page that has only one payee's payments keeps that stretch, its lull. A feed skips the page if its step lies within the lull, and none of the page's stamps became final in that step.
The search for the next release takes the lull's end, and reads nothing. A new page starts with the lull after its last date. No format changes.

**Gain.** One release after 100,000 payments took about 100 reads, and now takes at most 4. Reads were counted, and nothing was timed.

**What is left.** After a restart, the first call for an account reads each of its pages once. A call still looks at each page's lull, which is a thousand checks for a million payments.
Away from the payee's home, a feed may wake at the date of a payment that is not final yet, and find nothing.

**Tests.** `dating.TestAFeedReadsNoOldDatedPaymentsAtARelease` was the marked test. Beside it, one test restarts the calendar with payments that wait on every page, and `TestSkippedPagesHideNoRelease` compares random steps with a plain list.
