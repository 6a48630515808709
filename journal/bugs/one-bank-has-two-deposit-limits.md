# One bank had two deposit limits

A model found this as a tester, on real processes, and another model fixed it. A second range under the same name made a second record, whose limit outlasted the operator's setting the first to 0.

**Cause.** A bank's record was found by overlap, and never by name.

**Fix.** [A bank is its name](../bank-is-its-name.md). A token lists all of its bank's accounts, and one that leaves out a whole record is refused with the list to give. A name that has two records from format 7 is joined by its next token.

**Test.** `service.TestABankHasOneLimit`.
