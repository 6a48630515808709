# A lost answer let a run pay from a payer that it should have refused

**Found by** a model that ran the tests of `payrun` under the race detector on six crowded cores. `TestADryRunMakesEveryCheckThatStopsARun` paid a row in place of `record_missing`. It failed again when a patched client lost answers on purpose. It was not shown with the unchanged programs.

A run that began with another `--runs-dir` refuses a row whose payer is new to it, since another account may have paid that row. So the row could be paid twice.

**Cause.** A payer counts as known if an earlier command has signed its row's reservation. The run looked at that after it had signed itself. If the answer to its signature was lost, as in an election, the retry got a replay, which looks like an earlier command's signature.

**Fix.** Such a run reads the reservations and refuses new payers before it signs any.

**Tried first.** We marked a signature as perhaps the command's own. That stopped the command. But giving the reservation up then cancelled the row's key, so the next command took the payer for a known one, and paid.

**Test.** `payrun.TestARunsOwnReservationVouchesForNoNewPayer` fails without the fix.

**Cost.** A run that is finished with another `--runs-dir` looks up three more keys for each unpaid row.
