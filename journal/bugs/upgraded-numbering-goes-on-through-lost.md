# After an upgrade, numbering went on through numbers that a restore had lost

**Found by** a tester, a model, on real processes, as it tried [the fix before](fifth-restore-then-bank-reuses-number.md). The fifth release had jumped a bank's range and given one lost number again. The new release gave the next.

**Cause.** That fix stopped only a jump that was still to come.

**Fix.** As format 6 begins, a restored outpost whose numbering stands within a million of a bank's end draws a new place, as a restore does.

**Test.** `recovery.TestNumberingThatFormat5TookPastABankMovesOnInFormat6` failed before.

**Cost.** Its automatic numbers jump once.
