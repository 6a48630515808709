# A run paid a row again whose key had been sent by hand after a restore

**Found by** the model that wrote [the rule for chains of keys](cancelled-row-paid-by-rerun.md), as a limit of it.

**How it showed.** A row was refused 11 times and then paid, and a restore forgot all of that. Somebody sent the row's last key again, with another memo. The run didn't find that payment, and paid the row.

**Cause.** A run could only guess at keys. It looked past 8 unused ones, and a chain has 2^32.

**Fix.** The key tables are sorted, and a row's keys differ only in their last four bytes, so they lie side by side. A restored outpost now searches that range, and names the accepted or cancelled key. The look-ahead is gone.
The search reads a page at a time and holds no lock between pages, since a client that counts its UUIDs up can put millions of keys in one range.

**Wrong guess.** A record under the row's stem, written with each payment. Any UUID may be a row's key, so that doubles the records of ordinary payments, and it misses keys that earlier releases accepted.

**Tests.** `payrun.TestAKeySentByHandIsFoundBeyondAnyHole` was the marked test. `cli.TestARunKnowsItsRowsThatWerePaidAgainAfterARestore` restores real processes.
`keys.TestSiblingsAreFoundWhileTheyAreFlushedAndMerged` compares the search with a map.

**Cost.** Two fields of `LookUpKeys`, and no format. At a restored outpost each row reads a directory and a page from every table that spans its key, in place of 8 look-ups that filters mostly answered.
Each call also passes once over the keys in memory, under the ledger's read lock. A replica of the fifth release ignores the field, so [the look-ahead came back for it](old-replica-hides-deciding-key.md).
