# The budget of memory is not a hard bound

A model [listed what the budget doesn't guarantee](../one-budget.md#what-is-not-guaranteed). Another looked for which of those take a real replica past its bound, with the metrics and heap profiles of [five catch-ups](K27.md).

| Gap | Finding |
|---|---|
| Advices have no share | This one did pass the bound, with millions of paid accounts. They now [have a share, and the rest goes to disk](K27.md). So do the sums of credit on arrival |
| Memory that is never given back | A step's sums were such, and [are now given back](K36.md) |
| What a connection keeps | [Counted or dropped](K28.md) |
| Loans come back late, and a queue may pass its limit by a batch | Unchanged (`memory.TestKnownIssueALoanComesBackOnlyAfterItsOwnerHasTakenTheMemory`), since a step would have to wait for a caller. No run with a million accounts and no flood passed the bound |
| Rows for holds, closings and limits | Unchanged, and not run. Beyond 8 MiB they are added to the budget, on top of the 76 bytes of their accounts |
| A restore's work | Now reserved, as follows |

## A restore's work

A third model measured it in a unit test. A rehearsal keeps 28 bytes for each account, which is 16 MiB for 600,000. Each cover adds a shortfall of 48 bytes and an entry of 72, and copies of both.
Only the part `uncounted` covers these, once the heap is measured. No real replica was watched through a restore.

We moved the rehearsal's accounts into a `spill` table with 4 MiB, as was done for [advices](K27.md). The rehearsal's test passed, and it kept 7 bytes for each account.
But payments touch accounts at random, so most of them read and wrote a page. With 600,000 accounts, 300,000 payments took 8.6 to 9.7 s, against 0.12 to 0.14 (three runs each, on a very busy machine).
Finality stands still everywhere during a rehearsal, which may have a whole backlog to play. So that was not kept. A share of 16 MiB would only move the slowdown to larger networks, and would not bound the covers.

**Fix.** A fourth model left the rehearsal as it is, and gave it the part `rehearsal`. A restored outpost holds 56 bytes for each account from its first step, which is a round trip before any rehearsal.
The other parts have given their loans back by then, so nothing has to wait. Beyond 32 MiB it is added to the budget, like the accounts themselves, unless `memory` is set.
Covers can't be known ahead, so each is counted as it is found, at 360 bytes. That figure is worked out from the copies that the closer makes, and was not measured. No real replica's heap was watched through a restore.

**Tests.** The known issue's test asked for under 1 MiB with no share. `history.TestARehearsalKeepsToWhatIsReservedForEachAccount` replaces it, and compares the heap with the reserve, for scattered numbers too.
`restoring.TestARestoreReservesItsRehearsalsMemoryFromItsFirstStep` follows the share through a restore.
