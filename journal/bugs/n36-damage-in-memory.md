# A flipped name or token could spread with a snapshot

**Found** by reading, by the tester (a model) who showed it [for keys](flipped-key-spreads-and-pays-twice.md).

**Cause.** Accounts were checked as a snapshot encoded them. Their names, the tokens and the contact plan were not, and the digest covers neither names nor tokens' fields.
Damaged credits did show in the digest of a replica that opened the snapshot, but only after they had replaced a good one.

**Fix.** A name is kept with two bytes of a hash that is seeded with its account, so a changed index shows too. Each bucket of tokens has a checksum, and a bucket that
is made from a damaged one stays marked. The plan and the credits had hashes already. A snapshot checks all four, and fails as damage.

Entries are covered by their chains. The totals of an advice that is being drafted are not checked here: they show in the digest at its next round.

**Tests.** `TestDamageInMemoryReachesNoSnapshot` failed before. `TestDamageInMemoryIsNotEncoded` and `TestDamageInMemoryOutlastsLaterChanges` cover the parts.

**Cost.** Two bytes an account, and a hash of each name in every snapshot. [Some reads](damage-in-memory-is-read.md) can still show damage.
