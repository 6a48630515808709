# Every read against one model

A model wrote `sim.TestRandomReads`, and found two bugs with it. They showed in the simulator, and were not tried on real processes.

The test runs four kinds of storm: with backlogs, credit on arrival, covers and retirements. All have holds, refunds, closings and dated payments, and the first three have restores.
Ten times a second it lists the entries that one replica holds, and works every figure out from that list. It compares balances now and in the past, statements, the books, lists of holds, incoming
credits and arrivals, look-ups, searches, settlements, and feeds whose cursors last the whole run. It logs how many rows it has compared in each state.

The model takes the sum that has cleared ahead from the ledger, since advices are in no history.

| Bug | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A pending dated credit was missing from the incoming ones, and from their count, once a later credit had cleared ahead or on arrival | The list began after the last entry that had cleared. But a dated credit doesn't clear with those around it | The list begins after the final entries, unless the balance shows that no such credit exists | `advising.TestADatedCreditStaysIncomingWhileLaterOnesClear` |
| A credit that an advice had cleared behind a gap was neither incoming nor an arrival | The list of arrivals ended at the last whole piece that the advice covers | It takes in the next piece | `advising.TestACreditThatClearedBehindAGapIsAnArrival` |

**Cost.** A list of incoming credits reads all of the account's pending credits while a dated one waits among those that have cleared, or an advice is ahead of the arrivals.

One run of 48 failed in the checker, which took `clock_in_doubt` for a recorded refusal. It now lets only an unsettled key get that answer, any number of times.

## The API and the exports

`sim.TestRandomExports` has the same storms and the same model. Now and then it stops the simulation, and serves one replica's ledger through the real service on loopback. It also does so when it first meets a cover, a gap, a leaver's dated credit or a date in doubt.

It compares balances, statements, payments, holds, the trial balance and settlements as the Go client gets them. It runs the real commands for a statement, the books and the history, and reads back their CSV, JSON lines and camt.053, which is the only ISO 20022 report.
Every field of an entry is compared, so a new column fails until the model has it. Keys and holders' names are left out. Value dates, `spendable_by` and estimates are only bounded. Feeds, searches, tables for people and the console are not compared at this level.

One of twelve storms found a bug. The books left `from_balance` empty when an account paid itself money that had cleared ahead, since they judged the balance between the debit and the credit.
They now judge it after both. `books.TestAPaymentToOneselfHasOneBalance` failed before.

## Differences that stay

Behind a gap, only the entries that pay an account of this outpost are indexed. So during a catch-up its statement and its balance by date have those, while the books, searches and other outposts' accounts lack them.
Such a period's `coverage` is not complete in either. The model has that rule.
