# Choosing who waits

With plain watermarks, a payment between the two Earth stations took 24.1 minutes to be final, and a
median of 7.2 days through a 14-day blackout of Mars. R1 makes any watermark safe, even one about the
future, so the wait can be moved. It can't be removed: a payment from P to A and one from A to P
together wait at least a round trip, whatever the leads. The measured tables are in
[docs/waiting.md](../docs/waiting.md).

## Which leads

These are calculated from light times and the workload's shares, at the payee. Only the first two were
also run.

| Leads | Median | Mean | Under 10 s | Worst pair |
|---|---|---|---|---|
| None | 24.0 min | 23.7 min | 0% | 24.0 min |
| Light time to earth-1 | 2.6 s | 9.3 min | 73% | 48.0 min |
| Half of that | 12.0 min | 16.5 min | 0% | 36.0 min |
| Only Ceres, 24 min | 22.0 min | 23.3 min | 0% | 48.0 min |
| Mars and Ceres both 24 min | 1.3 s | 9.6 min | 73% | 48.0 min |
| Light time to earth-1, 10 s more for Mars and Ceres | 2.6 s | 9.4 min | 73% | 48.2 min |
| Light time to Mars | 44.0 min | 37.0 min | 10% | 44.0 min |

Measured, no leads gave a median of 1,445 s and a mean of 1,427 s. Light time to earth-1 gave 7.0 s
and 572 s, the few seconds over the floor being ticks and jitter.

A search of Mars's and Ceres's leads in steps of 20 s found the lowest mean, 560 s, at 22 and 24
minutes: the light times. Half measures are poor, since Earth waits for whichever far watermark is
latest. Ten seconds more for the far outposts should hide their ticks from Earth at almost no cost;
that was not run. The price of leads is that Mars and Ceres wait twice as long among themselves, and
that is why they are off by default.

## Plans

A plan took the mean wait through 14 days of blackout from 7.2 days to 1.5, and the median to 25.6
minutes. The other four outposts' p99 was 2% to 8% above a control at the same speed of 3,000x. That
is 13 to 43 wall ms, on a machine whose load average rose from 59 to 132 during the run, so it may be
noise. At 60x with leads and a one-hour blackout, their p99 beyond the floor was 7.1 s, against 7.2 s
with no blackout.

Mars pays for it: its payments wait for the end of the drain, whatever the links do. A drain that is
too short costs everyone, and one that is too long costs Mars hours on top of days, so the default is
generous. In a run scaled to a tenth, Mars's backlog needed at most 77 of the 240 minutes. Most of it came
after minute 50, although light takes 22. The full 73 million entries have not been run with a plan.

## What checking the edges found

No test found a breach of safety. They found these:

- **Thirty seconds of loss voided a plan.** The promise was repeated without end, but it is usable
  only with every entry before it. Those went twice, seconds apart, and then waited for a report that
  the blackout cut off. In the simulator the other outposts waited out the whole blackout. A link now
  keeps repeating its unreported backlog while the far end may lack entries that a promise counts.
  Making the notice longer than a round trip would have cost Mars's payments more waiting, for a single
  retry.
- **The same blackout with a longer drain was taken for a repeat**, and silently kept the old drain.
  This was found by reading. It is now a plan of its own.
- **A payment that was final at home had no estimate for its payee**, who might be two weeks from it.
  This showed in a run by command line.
- **Estimates were wrong, with no warning, in four cases.** The tests have a 9-minute blackout:

| Case | Error before | Now |
|---|---|---|
| The links go dark before the promise | 9 min too early | Within 90 s. A promise that is 30 s late counts as lost |
| They return early, or never go dark | 2 min too late | Within 10 s. Fresh news overrides a plan |
| Two plans overlap | 4 min too late | Within 90 s. A third outpost relays |
| A backlog that takes 157 s is ahead | Estimated at 5 s | Estimated at 220 s |

The backlog's estimate uses a fixed 5.5 bytes an entry. On test payments with few accounts and no
memos it was over three times too long. The sender's own measure is better, but only one leader has it.

## When the time is not known

An estimate used to be a time in every case, with `silent` to mark a lower bound, and no time meant "it should be there by now". Each client had to get both right, and
neither did. `payment` said "in 0s" with 13 days of a blackout to go. With only the way to Mars dark, Mars was still heard, so nothing was silent, and the console told the payer for hours that the money had arrived.

Now the replica gives no time unless it stands behind it, and arrival is a fact of its own, from the payee's announcement. Rewording the clients would have left the API wrong.
One-way darkness shows in that announcement, whose watermarks are too old for its clock. The same test that tells a gap from an outage judges them.

It has two costs. After a payment is due at Mars, Earth says "not known" for the 22 minutes that the confirmation takes. And while Mars works off a backlog, Earth gives no
time for it, since one announcement can't tell a backlog that moves from a link that is dark. Mars itself still gives one.

The first version forgot a planned conjunction as soon as Mars was heard again. For a light time after that, Mars's announcements say that it has heard nobody, and two simulator tests lost their estimates.
