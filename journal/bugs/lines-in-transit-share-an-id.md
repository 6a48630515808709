# A day's lines in transit shared an id with its close

A model found this as a tester, on real processes, and another model fixed it. An importer of CSV or JSON lines that drops repeated ids would lose a line.

**Cause.** Both lines borrow the close's id, and only camt.053 told them apart.

**Fix.** CSV and JSON lines add `/CRDT` or `/DBIT` too. The API's `id` stays the close's, since clients parse it.

**Test.** `export.TestADaysLinesInTransitHaveIDsOfTheirOwn`.
