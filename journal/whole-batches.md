# A restore keeps an atomic batch whole

A model wrote this.

**The problem.** A batch of 10,000 rows crosses a link in several pieces. If its outpost was lost between two of them, the restore kept half of a payroll that had been promised as all or nothing.

**The rule.** Every row but the last is marked. Rounding the cut down is not enough by itself: a survivor may have made the first rows final, and the restore would then stop for good.
So no watermark falls inside a batch, and an advice counts no batch that only its home holds whole. The frontier can still fall inside one, but only where all its rows are held.

Holding pieces back until a batch is whole would have needed no mark. It would also bound batches by a piece, or make pieces span blocks, and a relay could not pass on what it has.

## What the tail needed

- A tail stops before a batch if any row can't be made again. Only funds depend on earlier rows, and a cover makes those up.
- A cover between two rows is marked too, or it would look like the batch's end.
- Rounding down can drop the very entries that contradicted a tail. The tail would then fit again, and be made although the closer was never told of it. It is now left out.
- A peer's first rows can equal the tail's without proving the rest, since another leader may have stamped the same rows in the same tick. So such a batch is made again under new ids.

**Cost.** Rows that a peer showed as incoming are taken back, and acknowledged rows that used to be kept are lost with the rest of their batch. A batch from before format 5 has no marks, and can still be cut.

**Tests.** `sim.TestARestoreKeepsAnAtomicBatchWholeOrNotAtAll` gives a peer the first piece alone. It took five attempts to make that happen, since a live stripe carries a whole batch or none.
For the same reason `sim.TestRandomRestoresOfAtomicBatches` mostly tests tails, and seldom a batch in parts. The checker's rule `atomic` judges both the marks in a history and the answers that clients got.

## What a second model tried

`sim.TestRandomRestoresOfBatchesInParts` loses an outpost as a peer holds part of a batch that is longer than a step. A link's group arrives whole, so that needed groups of one block:
with four it happened in 1 loss of 24, and with one in 24 of 100. All 50 seeds passed. On real processes, two peers held 1,811 rows of 10,000. Without a vault all were taken back, and the sheet then paid once. With one, all were kept.

One flaw, shown on a ledger alone: the first rows' date completed the period before it, although a restore drops them and may date entries from the last one that it keeps. Only whole batches count now.
