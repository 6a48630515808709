# Rewrites and merges of keys could take a disk down to `disk_full`

**Found by** a model that read the rewriting of old tables, as a lead. A test then showed it.

**How it showed.** With a little more room than the reserve, the rewriting went on from table to table until the free space was below it.

**Cause.** A merge asked only that half of the free space be left, and knew nothing of the level at which payments are turned away. Its inputs stay until the next snapshot, so each rewrite could take half of what the last had left.
With payments refused, no snapshot was near. Ordinary merges had the same rule.

**Fix.** A merge leaves the reserve that a backlog's shards leave, which is twice that level, and counts what the merges under way have yet to write.

**Test.** `keys.TestRewritesLeaveTheReserveOfDisk` failed before.

**Cost.** With under 2 GiB free, keys are not merged, so look-ups of random keys get slower.
