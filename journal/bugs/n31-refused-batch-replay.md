# A refused atomic batch replayed with other answers than its first

**Found** by a tester (a model) before the third release, when the manual was changed to fit. A batch with row keys was refused, one row was then paid alone, and the batch's replay
said `[accepted, refused]` where it had said `[refused, refused]`.

**Cause.** A replay looked each row's key up afresh. It had to, since a row that was paid before the batch shows as accepted, and nothing recorded which rows those were.

**Fix.** In format 4 the refusal records a bit for each row that had an answer then. A replay shows only those answers.
Using the rows' keys up would have been simpler, but a sheet relies on sending the same rows again once the money is there.

**Tests.** `TestARefusedBatchReplaysEveryRowsFirstAnswer` failed before. `TestABatchsOwnAnswerNeverChanges` asserted the changing row, and now asserts the first answer.

**Cost.** A record for every 64 rows of a refused batch with row keys. A replay no longer tells that a row was paid since, though the row's own key does. A batch that was refused before
format 4 replays as it did.
