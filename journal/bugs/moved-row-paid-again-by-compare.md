# The sheet of lost payments paid a row that its run had moved to another payer

**Found by** a model that tried to break [the rule for a row's keys](cancelled-row-paid-by-rerun.md).

**How it showed.** A row was paid at its second attempt, and lost. Its run paid it from another account to another payee, and the sheet of `backup compare` paid it too.

**Cause.** A run ends the old payer's chain at its first unused key. After the restore that lay before the lost key, and the sheet took it for any other refusal.

**Fix.** A row with an original key is refused as `payer_changed` if an earlier key has that marker. The sheet uses the earlier keys up and then looks again, so the two can't pass each other.

**Test.** `payrun.TestALostRowIsLeftToARunThatHasMovedIt` failed without the fix.

**Cost.** A row that had moved away and back before the backup is left to its own run too.
