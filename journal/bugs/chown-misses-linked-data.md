# After a restore as root, the runbook's `chown` missed data behind a link

**Found by** a model that tested [the fix](restore-on-own-disk.md) that caused it.

**Cause.** The link now stays, and `chown -R` doesn't follow it.

**Fix.** What root restores belongs to the owner of `data/`.

**Test.** `folder.TestDataThatRootRestoresBelongsToItsFoldersOwner`, which can fail only as root.

**Cost.** None.
