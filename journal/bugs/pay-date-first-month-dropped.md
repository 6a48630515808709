# The first of two months in a pay date is dropped

**Found by** a tester (a model), on real processes at 103a92f9. e175e0c4 has it too. It is open, and no fix was tried.

`1 Feb (Jan 2027)` was paid on 9 January, because `splitDate` keeps only the last month that is named.

**Test.** `sheet.TestKnownIssueSomePayDatesAreReadAsEarlierOnes`.
