# A bank that was given fewer accounts lost its name

A model found this as a tester, on real processes, and another model fixed it. `token issue --bank ares` for some of `ares`'s accounts recorded them as `mars/bank-1`, so final nets went to the wrong party.

**Cause.** The service sent the name only if the accounts did not have it already. The ledger then saw an overlap and no name, and made one up.

**Fix.** [A bank is its name](../bank-is-its-name.md). The name always goes with the command. With no name, taking part of a named bank is refused. The command's text names the bank.

**Test.** `service.TestABankKeepsItsNameAndItsKeysAsItLosesAccounts`.
