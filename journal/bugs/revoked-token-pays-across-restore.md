# A revoked token paid after a restore had ended it, if its upload had begun before

**Found by** a tester, a model. A `--keep-tokens` restore brought back a revoked token until it heard of the revocation from Earth. The token began a slow upload meanwhile, and all 100 rows were paid once the restore had ended it.

**Cause.** A restore ends tokens by dropping their records, and the ledger checks only revocations. The service looked for the record at admission, and again only if the replica was starting.

**Fix.** Every write looks again at the leader. That alone would leave a gap, since a payment can then wait for its turn. Records are dropped only while the outpost doesn't serve, so a payment first sees that it serves, and then looks.
Commands run during a restore too, so `IssueToken` looks once more before it gives out the secret. A read looks after it has run, which also keeps `recordCaller` from recording a dropped token again.
This covers `followTokens` and `EndHoldersOf` as well, by reading. No command or format changes.

**Test.** `service.TestATokenThatARestoreEndsDuringItsCallDoesNothing` ends the token at four moments, and failed before at each. The look after a read has no test of its own. The tester's script holds.

**What remains.** Such an upload is refused at its end, and not cut short. A command that is already on its way into the log [is refused there](revoked-token-races-end-of-restore.md).

**Cost.** A few atomic loads for each write and read, and look-ups in the table for a token from before a restore.
