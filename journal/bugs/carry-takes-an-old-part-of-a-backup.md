# `outpost carry` took an old part of a backup

A model that tested cold files found this, and another model fixed it. From a backup that had been added to across restores, `carry` took an earlier lineage, and a tenth of the history.

**Cause.** It ordered lineages by their count of restores, which a backup's records don't have. So the order was that of their random ids.

**Fix.** It takes the lineage that `backup.toml` names. In a vault, or a backup in a bucket, it takes the one that lists the most others as earlier.

**Test.** `backup.TestCarryTakesTheLineageThatABackupEndsWith`.

**Cost.** A backup whose first run was cut off has no description, and is refused.
