# On a busy account, "Older entries" never reached older ones

**Found by** a model that tested the console as staff.

**How it showed.** At 40 payments a second, the end of the list moved forward with each press.

**Cause.** A press only raised the number of rows that were read from the newest.

**Fix.** A press reads on from the page token of the list on show. Later reads keep that far end, and take in up to 50 new entries. After that the
list stands still, says so, and offers the latest. Reading back to the far end however far it had moved would have cost more with every second.

**Test.** `console.TestOlderEntriesAreOlderOnABusyAccount`.
