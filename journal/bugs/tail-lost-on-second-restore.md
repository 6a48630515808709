# A last-disk restore that was started again dropped the disk's newest payments

A model that tested restores on real processes found this. It restored Mars from its last disk, stopped it in step 3, and restored it again from the same disk. Between 200 and 600 acknowledged payments were gone.

## Cause

A restore sets the disk's tail aside, so the first life's cut lay before it. The second life learned that closing, saw that it opened another life, and threw the tail away, in case that life had called the payments lost. But it had come from the same disk.

## Fix

From format 4 on, the tail stays as long as the entries that it follows do, [as far as the first life had it too](tail-brings-back-lost-ids.md). At the end it is compared with the stream, and the rest is made again if the stream ends where the agreement does. Had another life gone on with other entries, the stream would not end there.

The first life may also have remade some of the tail and sent it. Those entries have other stamps, so they didn't match, and their keys and the rest of the tail were lost. A cut now says how many entries its incarnation is to make again, and at those numbers the stamps are left out of the comparison. Every outpost must store that count, so such a closing waits for format 4 everywhere.

A digest of the tail in the cut was considered. It changes whenever a remade tail becomes a tail again, and it would only tell apart two disks with the same fields at the same number.

## Tests

`sim.TestATailOutlastsARestoreThatIsStartedAgain` failed in all four of its cases without the fix. One case of `ledger.TestWhatBecomesOfALastDisksTail` had asserted the loss, and now asserts that all is remade.

The simulator had passed this for two reasons. It never used a last disk twice, and its checker forgave any loss after a restore that was itself lost. Now it starts again from the same disk, and the checker requires all that every backup of the chain had.

## Cost

A last-disk restore with entries to remake waits until every outpost is upgraded. Nothing on a payment's path changes.

A restore that begins from an older backup, is agreed, and is then started again from a newer one still drops what lies beyond the first cut. The outposts have by then agreed that those ids are ended.
