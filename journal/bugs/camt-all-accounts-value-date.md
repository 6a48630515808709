# The camt.053 of all accounts had value dates a blackout too early

**Found by** a tester, a model, on real processes. The account's own statement had the right `ValDt`. That of all accounts had the date of acceptance, a day earlier, under the same `Stmt/Id`.

**Cause.** `GetBooks` never set `spendable_by`, and without it the writer guessed the release time or the booking date. It guessed likewise for a statement from another outpost.

**Fix.** `GetBooks` dates credits with the statement's code. The writer leaves `ValDt` out where the entry doesn't tell it.

**Tests.** `service.TestTheBooksDateACreditAsItsStatementDoes` and `camt.TestACreditHasAValueDateOnlyIfThatIsKnown`. The tester's script holds.
Two inputs of `camt.TestEntriesFitTheStandardAndLoseNothing` gained a field, with the same expected text: the incoming entry its outpost, and the dated one `unreleased`.

**Cost.** A look-up in the calendar for each released payment in the books. Other outposts' credits from before format 5 have no `ValDt`.
