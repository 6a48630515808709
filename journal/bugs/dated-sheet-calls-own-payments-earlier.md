# A dated sheet that lost an answer called its own payments replayed

**Found by** a model that tested the clients.

**How it showed.** The only run of a sheet reported `new 0`, and that it had paid its last row in the year 1.

**Cause.** `Run.NoteAttempt` knew only plain batches. The date came from look-ups alone.

**Fix.** It notes dated batches too. If another command pays every row after this one's check, the report says "just now".

**Test.** `payrun.TestADatedRowWhoseAnswerWasLostIsTheRunsOwn` failed without the fix.

**Cost.** None.
