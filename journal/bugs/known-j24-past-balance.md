# A past balance cost more as the backlog grew, and went on after its caller had left

**Found by** the model that wrote past balances, which listed it as a limit. A tester, also a model, showed it: 0.03 s of processor time at 2 million pending entries and 0.27 s at 16 million,
and a statement that waited a second behind eight abandoned calls.

**Cause.** Stored balances exist only for the final history, so the middle of a blackout was reached by reading half of the account's entries. And no search knew of its caller.

**Fix.** `ledger/backlog` sums each stream's pending entries by account, a span of about a million at a time, into files that are deleted once the span is final. A query reads one page for each span, and decodes only the
entries at its two ends. It now takes 0.02 s at 16 million. The files are a cache: a span is used only if the stream's chained hash at its end is still the same, and one that is missing or damaged is answered from the entries.
Every search for an account's entries also stops when its caller leaves.

| Other way | Why not |
|---|---|
| Sums in each segment's index | Segments are stored data, and come out the same on every replica. At 16.8 million entries they are also too long |
| Keep the accounts' running totals now and then | They hold each stream as far as it had arrived, which in a catch-up is far from any one time |
| Remember answers | The first would cost as much as before |

**Tests.** `TestAPastBalanceDecodesOnlyTheEndsOfTheBacklog` counts blocks, also after a crash, with the files gone and with a caller that leaves. `TestSumsOfOtherEntriesAreNotUsed` and `TestSumsAreDeletedOnceFinal` cover the rest,
and the ledger's other tests and the simulator now run with short spans.

**Cost.** An entry that stays pending among a million others is decoded once more, in the background, and again after each start. Until that is done a query costs what it did. The files take under a byte for each entry,
and summing takes 20 bytes of memory for each account. We did not measure a backlog of 480 million, for which a query reads some 230 pages.
