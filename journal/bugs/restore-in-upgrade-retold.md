# A later restore changed what was said of one that ended during an upgrade

**Found by** a model that tested the operator's tools, on real processes. It is a hole in [an earlier fix](second-restore-rewrites-first-report.md).

**How it showed.** Mars was restored with every key while Earth ran the third release, and later from its peers. `status` then said that the first restore had lost 20 keys, and `verify` listed ordinary payments as possible duplicates.

**Cause.** A cut that the third release must store doesn't say which keys were lost. The later restore put its own loss there.

**Fix.** Only the disks of the first restore's life knew, so the figure can't be brought back. It is now given as unknown, in the API, `status` and `verify`. Giving it as 0 would hide real duplicates. The restore's date comes from its closing, which every release stores.

**Tests.** `ledger.TestALaterRestoreDoesNotGuessWhichKeysAnEarlierOneLost` failed before. `cli.TestUnknownKeysNeverReadAsKept` checks the words. The tester's script holds.

**Cost.** One field in the API.
