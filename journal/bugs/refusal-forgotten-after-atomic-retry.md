# After a refused atomic retry, a plain run paid the refused row

**Found by** a tester, a model, as a lead. A row was refused, and `--atomic --retry-refused` was refused because of another row. A run with neither flag then paid the first row, although the guide says that only an edit or the flag tries it again. Nothing was paid twice.

**Cause.** Giving up the reservation cancelled the row's next key. That refusal's fingerprint differs from the row's, so the row looked edited.

**Fix.** A command that [signed alone](retry-pays-without-reservation.md) cancels nothing. A cancellation has a memo of its own, and a look-up passes over it to the last real refusal.
The closing of an old payer's chain still counts as an edit, since it is one.

**Tests.** `payrun.TestARefusalStandsAfterARetryThatPaidNothing` fails without the fix. `TestARefusedBatchStandsThoughItsKeysWereCancelled` keeps what held before.

**Left as it is.** A plain run pays rows that only an atomic batch was refused for. They have no refusal of their own, and the guide lets `--atomic` be switched off.

**Cost.** One more look-up for an atomic sheet with cancelled keys.
