# One lost old file ended the vault and the backups

A model that tested cold files found this, and another model fixed it. Once one extent was gone from every copy, the vault never got another snapshot, and no backup could be made, even after `vault create --discard history`.

**Cause.** An upload had to read every byte that its base lacked. The flag only skipped a check, and nothing recorded the loss.

**Fix.** The flag now puts the operator's word in the vault, new or not. The next upload lists as lost each extent that no peer and no store gives, and keeps the rest of that file.
Later snapshots, restores, backups and the archive's check inherit the list. [The design](../any-copy.md#what-no-copy-has) says why the word is not in the log.

**Test.** `sim.TestWhatNoCopyHasIsListedAsLostOnAnOperatorsWord`, for the same vault and a new one.

**Cost.** It needs format 8. Until every replica runs this release, the word waits in the vault.

**What is left.** A replica still counts the lost bytes as lacking, and asks for them twice a second. `backup compare` fails on a copy that has such a file (`sim.TestKnownIssueACopyThatLacksPartOfAnOldFileCantBeReplayed`).
While no replica has every file, each keeps the old files that it would otherwise delete, such as merged tables of keys.
A restore that lays out every file writes zeros for what is lost, so a bounded disk needs room for those.
