# A balance by date is refused if a cover is dated after its spending

Still open. **Found by** the model that wrote [room for covers](../room-for-covers.md), by reading. It has not been shown on real processes.
A model tried one of its two triggers there: a restore with 1,367,233 covers ended normally, though its dates were not read. The other needs a slow clock under the fourth release, and was not set up.

**Cause.** Before format 5 a debit could be dated before the credit that it spent. If that credit is lost, its cover can't be dated before the lost outpost's last clock reading.
A newer debit leaves at least a million free stamps that can be dated in time, so it takes more covers than that, crowded before their spending.

**Why the first has no fix.** The debit's date is in the history's hash. Dates never fall within a stream, and other outposts may have called the periods before that reading complete.
So the entries up to a time between the two add up to less than zero, as they did before the credit was lost. Any other figure would contradict the statement, so that balance is refused as `late_credit`.

**The second** would need a wider gap between every credit and its spending. One stamp for each possible account is 67 ms for each outpost, which is longer than the tick of a short link. It was not built.

**Test.** `closing.TestKnownIssueTheCoverOfAnOldDebitIsDatedAfterIt`, which is expected to fail. It gives the closer such a debit as the result of its rehearsal.
