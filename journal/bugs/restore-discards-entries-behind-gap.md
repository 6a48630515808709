# A restore threw away what its backup held behind a gap

A model that tested restores on real processes found this. Earth and Mars were lost during a catch-up. Earth's backup had the backlog, Mars's had the next payment behind the gap, and that payment was lost.

## Cause

A restore discarded every parked piece, since peers would send the sound ones again. That holds only if another holder survives. Learning an earlier closing did the same, below its cut too.

## Fix

From format 4 on, parked pieces stay. They are reported like any others, so the closer waits for them, and their chains are verified when the gap closes. A closing discards only those that reach beyond its cut.

A piece that extends a backup's stream counts as a peer's confirmation of it. A parked piece may now come from that very backup, so it confirms nothing.

A conflict in a stream still discards that stream's parked pieces. It shows a fork, and the wrong piece may be any of them.

## Tests

`sim.TestBackupsKeepWhatTheyHoldBehindAGap` failed without the fix. `ledger.TestARestoreKeepsWhatLiesBehindAGapUntilItIsCut` replaces a test that asserted the discarding, and still asserts it for format 3. The simulator's checker now joins the ranges that survivors and other outposts' backups hold, and requires all that they have between them without a gap.

## Cost

None on a payment's path. Entries behind a gap that no copy fills are still dropped: their chain can't be verified, and they may depend on what is missing, such as an opening or a freeze.
