# Very long account names kept a replica's heap at its budget

**Found by** a model, in a tester's measurement: 600,000 accounts with long names took 397 MB at rest.

**Cause.** The budget grew with the number of accounts, and not with their names. Such a replica was short of memory for good, so it served callers at their floors, and its collector hardly paused.

**Fix.** The budget has room for 600,000 accounts with names of 40 bytes, and grows by whatever the accounts and names take beyond that. A name counts twice, since a snapshot has a copy.

**Test.** `replica.TestLongNamesAreNotTakenFromTheCallersBudget` fails if names are not counted.

**Measured.** Three replicas with the longest names took 3 million payments and a snapshot, and one was restarted. No batch was turned away. With 166,000 accounts the peak was 441 MiB. With 600,000 it was 1,031, where the manual's rule allows 1,107.

**Cost.** Such a replica takes more memory, [which is still open](parts-add-up-to-more.md).
