# A repeat in an outage said "Nothing was paid" of a run that had paid

**Found by** a tester, a model, on real processes. It came with the fix that judges a file's dates by the payer's home.

**Cause.** A failure to learn that outpost's time left by the path for mistakes in a sheet, which ends with that sentence.

**Fix.** An outpost that doesn't answer is no mistake in the sheet. The command says that it sent nothing this time, and to run it again under the same name. It exits with 3, as before.
It gives no count of unsettled rows, since the sheet has not been accepted yet.

**Test.** `cli.TestARepeatInAnOutageDoesNotDenyWhatItsRunHasPaid` failed before.

**Cost.** None.
