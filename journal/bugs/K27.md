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

So a million accounts were already within the rule, most likely because of [the one budget](../one-budget.md) and [the wait for the collector](K60.md). The backlog of 160 million was not run again. Three million were not within it.

**Cause.** The 76 bytes of an account left 12 for its advice. The author of an advice kept 41 for each paid account, and 17 more while it made a snapshot. The receiver kept 56 and more, by the size of its types.
The budget's other parts made up for that until their loans ran out, somewhere between one and three million paid accounts.

**What was tried first.** The author's snapshot allocated 106 bytes to encode 17, and a heap profile found 109 MiB of that live. It was then written in place.
A step's sums are [given back](K36.md) between catch-ups. The author's largest sample went from 789 MiB to 764, and the receiver's from 801 to 813. So those changes did not end it, and their gain is within the noise.

## The fix

A third model made it. Package `spill` keeps a table by account in pages of 512 numbers. The pages that exceed the new part `credits` go to a scratch file, with checksums.
The author's totals, the receiver's advised credits and the sums of credit on arrival are such tables. A snapshot writes them as it goes, in the same format, and now in order of account.
Each advised account also kept its chunk's header alive, so equal headers are now kept once. Packing the rows in memory would not have done: with a snapshot's copy they pass the 16 bytes that an account has left.

These runs are of `bench conjunction --wages 3000000 --replicas 1 --outposts 4`, with four threads for each replica. The rule gives 690 MiB.

| Program | Other flags | Host | Author, MiB | Receiver, MiB | Result |
|---|---|---|---|---|---|
| Before | `--payments 20000000` | Lightly loaded | **735** | **812** | Verified |
| After | `--payments 8000000 --dark-rate 100000 --rate 50` | Load of 50 to 120 | 518 | 587 | Verified |
| After | `--payments 20000000` | Load of 130 | 572 | | It gave up before the link's return |
| After | The same | Load of 130 to 180 | 661 | 573 | Stopped in the catch-up, and not verified |

In the last two runs the author was short of CPU, dropped its near neighbours' entries and fell about 9 million behind them. In the first of those it had not caught up five minutes later, and we did not find why.
The old program, under a similar load, dropped few and kept up. So the cost below probably adds to that.

**Tests.** `advising.TestAnAdvisedAccountTakesThePromisedMemoryAtTheAuthor` was the marked test, and has a twin for the receiver. See also `TestASnapshotMakesNoCopyOfTheTotals`,
`TestAnAdviceThatIsOnDiskCanBeSpentAndSurvivesARestart` and `arriving.TestSumsKeepToTheirShareOfMemory`.

**Cost.** Beyond about 700,000 paid accounts, a step of the author can read and write all its totals. Summing took 9% of its CPU in a profile with three million, and the next step waits for it.
Beyond half as many, a debit or a balance at the receiver may read a page of 24 KiB. Every look-up takes a lock. None of this was timed on a quiet machine.

**Not bounded by the share.** An advice's encoded chunks stay in memory, at about 3 bytes an account for each of up to three rounds. A start reads its snapshot whole, before the caches fill.
While the disk is full, changed pages stay in memory. Credit on arrival was not run with millions of accounts on real processes.

The scratch file has since been [replaced by smaller rows](../one-row.md), which end that cost.
