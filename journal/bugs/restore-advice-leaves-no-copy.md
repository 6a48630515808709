# A restore advised flags that were not enough to go on

**Found by** a model that damaged vaults under load, on real processes.

**How it showed.** The vault's first log object was damaged, and the restore advised `--discard vault-gap`. With that flag it refused again: "there is no copy to restore". Damaged snapshots did the same, and so did any other only copy that could not be read.

**Cause.** The advice named the unreadable copy, and never asked whether another was left.

**Fix.** If none is left, the message says so, asks for a backup, and adds `--from-peers` to the flags. `--discard` doesn't imply that flag, since starting from nothing loses every key and is the operator's choice.
Several unreadable copies are still reported one at a time.

**Test.** `cli.TestTheFlagsThatARestoreAdvisesAreEnoughToGoOn` failed without the fix. On real processes, the advised flags now restore an outpost after either kind of damage.

**Cost.** None.
