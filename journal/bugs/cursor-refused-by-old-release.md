# An outpost of the last release refused a newer one's feed cursor

A tester, a model, suspected this from the code. It was not shown on real processes.

**Cause.** After a restore, a cursor of format 4 lists the closings. It did so as soon as its own outpost had that format, but a feed may go on at any outpost, and earlier releases refuse the extra bytes.

**Fix.** The list waits until every outpost reads format 4.

**Test.** `ledger.TestACursorHasCutsOnlyOnceEveryOutpostReadsThem`.
