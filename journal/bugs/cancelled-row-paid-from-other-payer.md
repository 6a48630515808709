# A cancelled row was paid once its payer was changed

**Found by** a model that tried to break [the rule for a row's keys](cancelled-row-paid-by-rerun.md).

**How it showed.** A row of a stopped run was cancelled, and the run reported it so. With another payer, the same run and folder paid it.

**Cause.** A cancellation is kept under its payer, and the folder recorded only the payers of rows that were sent or paid.

**Fix.** It also records the payer of a row that a run finds cancelled.

**Test.** `payrun.TestARowThatWasFoundCancelledStaysSoUnderAnotherPayer` failed without the fix.

**Cost.** None.

**What is left.** The row is still paid from another account if the folder has neither sent it nor found it cancelled, as on a colleague's machine. That is [K2](K2.md#what-is-left): nothing names the old payer.
Recording every row of a stopped run would let a stopped duplicate pass as a twin. A cancellation without its payer would stop every business that shares a run's name and a reference, and a cancellation names no payee to narrow it.
