# One flipped bit cost all since the backup

A model that tested cold files found this, and another model fixed it. With one bad extent in the vault, a restore that also named a backup refused, and advised a flag that dropped the vault's whole log.

**Cause.** A snapshot was laid out from one store, whole or not at all.

**Fix.** [The history is chosen first, and its bytes come from any copy](../any-copy.md). The same holds for a damaged file on a last disk, a damaged list of settled files, and a gap in the log.
A refusal now says which copy the restore would start from after `--discard`, and where that ends.

**Tests.** `sim.TestARestoreTakesADamagedExtentFromAnyCopy`, `sim.TestALastDiskWithADamagedFileIsMendedFromTheVault` and `sim.TestAGapInTheVaultsLogIsBridgedByAnOlderBackup`.

**Cost.** If no copy has an extent, the restore reads the vault's snapshots once more before it goes on without it.
