# A lost answer left a retried row unsettled

**Found by** CI on a starved machine, where `payrun.TestARetryReservesOnlyWhatItPays` got `unsettled` for a row that was refused. A model traced it with a patched client that loses answers.

**Cause.** With `--retry-refused`, a replayed refusal was always taken for another command's. It is the command's own if the first answer was lost, as in an election. The command blamed "another attempt at this run", exited with 3, and kept the row's reservation.

**Fix.** If the command has sent that key in an attempt with no answer, the refusal stands, unless the row's next key has been used. That is the rule without `--retry-refused`.
Cancellations don't follow it. They begin at a row's first key, so their replay may be an old one, and they must go on to the next key.

**Test.** `payrun.TestARetriedRowWhoseAnswerWasLostIsRefusedAgain` fails without the fix, just as in CI.

**Cost.** One more look-up in that case.
