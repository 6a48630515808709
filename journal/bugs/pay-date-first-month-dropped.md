# The first of two months in a pay date was dropped

**Found by** a tester (a model), on real processes at 103a92f9. e175e0c4 has it too.

**How it showed.** `1 Feb (Jan 2027)` was paid on 9 January.

**Cause.** The reader gathered a date's parts one by one, and kept the last month that was named.

**Fix.** [The whole cell must fit a layout](pay-date-dotted-hour-taken-for-year.md), and none has two months. That page has the cost.

**Test.** Three cells of `sheet.TestAPayDateWithAPartThatFitsNoLayoutStopsItsSheet` were paid before the fix.
