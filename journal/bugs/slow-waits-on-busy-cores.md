# Waits ended seconds after a poll had the news

**Found by** a tester, a model, in 7 of 26 recorded storms on very busy cores. The suspect was the queue of woken reads, which two fixes had just changed.

**Cause.** It is a lack of CPU, at the client or at the replica, and not that queue. A model repeated a storm with timers in the replica and in the recorder. Each row is one run.

| Cores, on a busy machine | Waits over 2 s late | The worst | Longest in the queue of woken reads | Where the time went |
|---|---|---|---|---|
| Four, with no killed processes | 0 of 41 | 0.06 s | 0.05 s | |
| One for all nine replicas and the recorder | 19 of 24 | 51 s | 0.09 s | The recorder sent its request up to 51 s after it had noted the call's start |
| One for the replicas, and three for the recorder | 3 of 104 | 3 s | 0.6 s | A woken read is a whole read again. It took up to 6 s, as new reads did: for admission, a majority, and a place among the scans |
| As the second row, with e175e0c4 | 3 of 7 | 2.4 s | Not timed | It has neither suspected fix |

A poll that happened to be quick was compared with a wait that happened to be slow. The first storms' records are gone, so it is inferred that they had these causes. Their other calls also took up to 7 to 19 s.

**Fix.** One of those waits had no bound: that behind other scans, which was up to 4.7 s here. A read now gets `overloaded` or `rate_limited` after 3 s of it, like a large write, and its client tries again.
The wait for the token's own earlier scans to be paid off is not cut short.

**Test.** `service.TestAScanWaitsOnlySoLongBehindOthers` waits for its whole hour without the bound.

**Cost.** A starved replica refuses reads that it would have answered late. At first [that ended streams too](scan-bound-ends-streams.md).
