# A token that one restore ended worked again after a second with `--keep-tokens`

**Found by** a model that tested [the fix for revocations](known-n22-tokens-come-back.md). It restored twice from one backup, the second time with the flag.

**Cause.** A restore that ends every token revokes none by name, so the peers' tally of revocations stayed as the backup had it.

**Fix.** Such a restore counts as one revocation, as one that finds a mismatch already did. No earlier backup then matches.

**Test.** `sim.TestTokensThatOneRestoreEndedAreNotKeptByTheNext`.

**Cost.** One small command at each peer after a restore. After a restore without the flag, `--keep-tokens` keeps nothing of an earlier backup.
