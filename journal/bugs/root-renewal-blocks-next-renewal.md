# After `certs renew` as root, the operator could neither renew nor replace a replica

**Found by** a model that tested [the fix for new files](root-renewal-locks-operator-out.md).

**How it showed.** The next renewal failed with "permission denied" in `mars-1`.

**Cause.** Where the replicas' folders have gone to their machines, a renewal makes new ones beside the admin folder. Those were root's.

**Fix.** A folder that root makes for a replica belongs to the admin folder's owner.

**Test.** `folder.TestAFolderThatRootMakesForARenewalBelongsToTheOperator` fails, as root, without the change of owner. The script holds.

**Cost.** None.
