# A restore went on without the vault that it had relied on

**Found by** a tester, a model, who tried to break [an earlier fix](waiting-restore-ignores-newer-vault.md) on real processes. With the vault hung at the first start, the restore ended and lost a payment that the vault had gained. An image of a restored disk served in the same way, and paid the same money twice.

**Cause.** Any lineage that had not shipped was excused from [the vault's answer](old-disks-serve-without-vault.md), so a timeout still decided these cases.

**Fix.** A restore that has read the vault waits for it as a cold start does, and an emptied vault has not answered. `replica vouch --discard vault` ends the wait. A restore that discards the vault, or moves to another, waits for none.

**Test.** `sim.TestARestoreHaltsIfItsVaultHasGainedCommandsSince` now starts with the vault unmounted, and then emptied.

**Cost.** A restored outpost stays down while its machines can't reach the vault.
