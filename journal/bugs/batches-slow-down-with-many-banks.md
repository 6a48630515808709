# Batches slowed down with the number of banks

A model measured this as a tester, and another model fixed it. A gateway paid 778,000 rows a second with no bank, and 46,000 with 2,000.

**Cause.** To log a row's key, the ledger looked for its account's bank by going through all the banks.

**Fix.** A sorted index of their ranges, which is built again after a bank changes. `go test ./internal/ledger/banking -run - -bench Of` times one look-up among 2,000 banks. Whole batches were not timed again.

**Test.** `banking.TestTheIndexFindsEachAccountsBank` checks the answers. No test has a timing target.
