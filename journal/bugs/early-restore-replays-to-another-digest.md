# A restore before any final entry replayed to another digest than the release's

**Found by** a model that ran release e175e0c4's tests with today's ledger beside the release's, and compared their digests after every command.
It was not shown on real processes. An upgrade over such a log would have gone as [after a limited account's freeze](upgrade-halts-after-freeze-of-limited-account.md).

**Cause.** A regression of 47e9a33a. While an outpost is being restored, nothing can be spent, and the record of spendable credits goes back to the last final entry.
If there was none, the release then began the record again where it had ended. That commit skipped this in every format, which changed the record's hash.

**Fix.** Format 5 follows such a step as the release did. Format 6 is unchanged.

**Test.** `spendable.TestARestoreBeforeAnyFinalEntryHasTheHashOfFormat5` holds the hashes that the release's own code gave, and failed without the fix.

**Cost.** None.
