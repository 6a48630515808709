# A last disk could make payments again that an earlier restore had called lost

**Found by** a model that read the change that brought covers, as two leads. Another model then showed it in the simulator.

**How it showed.** An outpost was restored from a backup, or from a disk with a shorter tail, and every outpost said `lost` of the later ids. It was then restored from a disk that had them.
They were paid after all, and their ids turned to `remade`. Whoever had believed `lost` and paid by other means had paid twice. If the first restore had covered one of them, its payee had both.

**Cause.** A tail outlived every closing but one that made covers and knew of no tail at all.

**Fix.** A tail outlives a closing only as far as that closing knew of one. The rest only gives keys back. Covers no longer come into it, and committed entries have always gone by the same rule: no later backup brings back what an agreed restore went on without.

An outpost that an earlier release restored didn't say whether it had a tail, so [the tail outlives that closing](mixed-closing-lost-then-paid.md).

**Test.** `sim.TestATailBringsBackNothingThatAnEarlierRestoreCalledLost`, whose three cases failed before. Two of them passed at first, because a leader holds a small batch back until the one before is committed, so the longer tail was no longer.

**Cost.** A last disk that turns up after a restore was agreed brings no payments back, even if nothing has been paid since. Its payers send them again.
