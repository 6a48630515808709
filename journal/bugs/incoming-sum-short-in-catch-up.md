# "More on its way" was short by what had cleared ahead

**Found by** a model that tested the console as a holder.

**How it showed.** With 500.00 cleared ahead of its entry and 800.00 incoming, the page said 300.00.

**Cause.** The page took what is available from what is pending, and cleared money is available before it is pending.

**Fix.** While money has cleared ahead, the page adds up the [incoming payments](known-29-incoming-behind-sales.md) themselves. A running total in the
ledger was not an option, since each advice moves the line between cleared and incoming without naming the entries.

**Test.** `console.TestEveryoneSeesWhatHasClearedAhead`. Its first version passed without the fix, so the cleared payment now lies deep in the backlog.

**Cost.** It adds up 200 payments at most, and beyond that says "at least".
