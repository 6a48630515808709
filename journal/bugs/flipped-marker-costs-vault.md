# One flipped bit in a vault's marker made a restore advise giving the vault up

**Found by** a tester, a model, on real processes. The restore said that the vault "holds the data of mars of the network X, and this is mars of the network X", and offered only `--discard vault`.

**Cause.** The marker had no checksum, so damage read as another owner or a later version. The message left out the genesis, which was what differed.

**Fix.** A new marker has a checksum. If that fails, the message says to delete the marker and make the vault again, which keeps its content. For an older marker that names another owner, it gives both possibilities.
Reading on past a damaged marker was rejected, since the restored outpost needs a sound one anyway.

**Tests.** `vault.TestAFlippedBitInTheMarkerIsCalledDamage` flips each bit in turn. It and `TestAMarkerWithNoChecksumMayBeDamagedIfItNamesAnother` failed before.

**Cost.** One more field, which the fifth release ignores.
