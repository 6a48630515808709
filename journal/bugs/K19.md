# A balance by date is refused if a cover is dated after its spending

Fixed for debits of format 6. **Found by** the model that wrote [room for covers](../room-for-covers.md), by reading. It has two triggers.

## Over a million covers

**How it showed.** Another model set this up on real processes. Earth, Luna and Mars promised the same time, so that their stamps were a nanosecond apart. Mars spent one wage from Earth on arrival, and later 1.4 million from Luna.
All three were lost, and Ceres had the spending without the wages. Earth's stream took a million covers. The first wage's cover went to Luna, and was dated six minutes after its spending. `balance --as-of` answered `late_credit`.

**Cause.** A spending was stamped at least 1 ms after its credit, which leaves stamps for only a million covers. A network may have 20 million accounts.

**Fix.** From format 6 that room doubles until it has a nanosecond for each known account, times the number of outposts. The factor allows for accounts that the outpost has not heard of.
The watermark moves on as the room grows, so nothing that could be spent is taken back. The closer lets covers lie as late as its own room allows. A fixed room for every possible account would have been 4.3 s.

The count is of open accounts. We first meant to use the table's rows, but replicas differ in their empty ones.

**Tests.** `closing.TestOverAMillionCoversAreDatedInTime` and `arriving.TestTheRoomForCoversGrowsWithTheAccounts` each fail without their half.
The case above can't be set up any more, since [no credit clears before its stamp](spendable-before-stamp.md). In a build without that other fix, Earth took all 1,367,236 covers, and the balance was given.

**Cost.** None while accounts times outposts is at most a million. With 20 million accounts at five outposts, a credit waits until 128 ms after its stamp. Such a replica counts its accounts once after a start, if the room may have to grow.

**Not proved.** A survivor's watermark also bounds the covers of a lost spender, and moves on by the survivor's room. By reading, that falls short if the covers outnumber its known accounts times the outposts, and all have promised the same time.

## What is left: old debits

A debit from format 5 has only the millisecond, and its stamp can't change. One from before format 5 could be dated before the credit that it spent. That takes a slow clock under the fourth release, and has not been shown on real processes.

**Why there is no fix.** The debit's date is in the history's hash, and its cover can't be dated before the lost outpost's last clock reading. Dates never fall within a stream, and other outposts may have called the periods before that reading complete.
So the entries up to a time between the two add up to less than zero, as they did before the credit was lost. Any other figure would contradict the statement, so that balance is refused as `late_credit`.

**Test.** `closing.TestLimitTheCoverOfAnOldDebitIsDatedAfterIt`, which asserts the limit. It gives the closer such a debit as the result of its rehearsal.
