# The budget of memory is not a hard bound

A model [listed what the budget doesn't guarantee](../one-budget.md#what-is-not-guaranteed). Another looked for which of those take a real replica past its bound, with the metrics and heap profiles of [five catch-ups](K27.md).

| Gap | Finding |
|---|---|
| Advices have no share | This one did pass the bound, with millions of paid accounts. They now [have a share, and the rest goes to disk](K27.md). So do the sums of credit on arrival |
| Memory that is never given back | A step's sums were such, and [are now given back](K36.md) |
| What a connection keeps | [Counted or dropped](K28.md) |
| Loans come back late, and a queue may pass its limit by a batch | Unchanged. No run with a million accounts and no flood passed the bound |
| Rows for holds, closings and limits | Unchanged, and not run. Beyond 8 MiB they are added to the budget, on top of the 76 bytes of their accounts |
| A restore's work | Unchanged, and not run |
