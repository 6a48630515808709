# A catch-up with many paid accounts passed the bound on memory

A model measured 628 MiB at 6f016e0c, in `bench conjunction --wages 1000000 --payments 160000000 --replicas 1`. The manual's rule gives 545.
Another model ran smaller backlogs, once each, with four threads for each replica on a busy 32-core host.

| Wages | Payments | Program | Largest replica, MiB | The rule |
|---|---|---|---|---|
| 1 million | 24 million | Before the changes below | 507 | 545 |
| 1 million | 70 million | The same. It was stopped after the catch-up, and not verified | 500 | 545 |
| 1 million | 24 million | With them | 491 | 545 |
| 3 million, at four outposts | 20 million | Before | **825** | 690 |
| The same | 20 million | With them | **875** | 690 |

So a million accounts were already within the rule, most likely because of [the one budget](../one-budget.md) and [the wait for the collector](K60.md). The backlog of 160 million was not run again. **Three million are not within it.**

**Cause.** The 76 bytes of an account leave 12 for its advice. The author of an advice keeps 41 for each paid account, and 17 more while it makes a snapshot. The receiver keeps 56 and more, by the size of its types.
The budget's other parts make up for that until their loans run out, somewhere between one and three million paid accounts.

**What was tried.** The author's snapshot allocated 106 bytes to encode 17, and a heap profile found 109 MiB of that live. It is now written in place, which `advising.TestASnapshotMakesOneCopyOfTheTotals` checks.
A step's sums are [given back](K36.md) between catch-ups. The author's largest sample went from 789 MiB to 764, and the receiver's from 801 to 813. So those changes did not end it, and their gain is within the noise.

**What is left.** A fix must keep advices' totals on disk, at their author and at their receiver, where every payment reads them. There was no time for that.
`advising.TestKnownIssueAnAdvisedAccountTakesMoreThanThePromisedMemory` shows the bug. No answer was wrong: the runs that passed the rule verified.
