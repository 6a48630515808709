# After a lost answer, a refused atomic run was paid without `--retry-refused`

**Found by** a model that ran the tests of `payrun` with a patched client that loses answers. It was not shown with the unchanged programs. No row was paid twice.

**Cause.** A refused atomic run may cancel its rows' keys as it gives up their reservations. The next command looked for the batch's refusal only one cancelled key back. But a command that loses the answer to a cancellation gets a replay, and cancels the next key too.

**Fix.** It looks back past every cancelled key.

**Test.** `payrun.TestARefusedBatchStandsThoughACancellationsAnswerWasLost` fails without the fix.

**Cost.** An atomic run makes one look-up for each cancellation since its rows' last refusal.
