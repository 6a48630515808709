# One flipped bit in the first snapshot after a restore cost every payment since

**Found by** a tester, a model, on real processes. The restore advised discarding a gap, and then began from the earlier lineage, although the vault had the parent's snapshot and the whole log.

**Cause.** A lineage was read on top of its ancestors only if it listed no snapshot, and not if all that it listed were damaged.

**Fix.** The ancestors' snapshots are tried after the lineage's own. The same mistake was in pruning, which deleted the log before a restored lineage's only snapshot. That log now stays until there is a second.

**Test.** The case "its only snapshot is damaged" of `vault.TestALineageWithNoSnapshotIsReadOnTopOfItsAncestors`. The change to pruning has no test of its own. One was tried in the simulator, with the vault full as the restore began. It passed without the change too, so it was not kept.

**Cost.** One snapshot's worth of log is kept for longer after a restore.
