# `outpost move` named the folder that it had just emptied

**Found by** a tester, which is a model, on real processes at b76f38c9.

**How it showed.** Only the second replica's disk had three payments, and the move discarded it. The move told the operator to compare that replica's `data` folder, but had renamed it to `data.old-TIME`. The comparison thus read the restored replica, and said that nothing was missing. After an earlier restore the move also printed `backup compare peers`, which fails.

**Cause.** The list is made before the other replicas' data is set aside, and `followSetAside` renamed only the folders within the one that moved. The list also took the genesis for a copy from before an earlier restore.

**Fix.** `followSetAside` renames the folder itself too, and the genesis is left out. It costs nothing.

**Tests.** `cli.TestARestoreNamesACopyWhereItHasMovedIt` and `cli.TestARestoreOffersNoComparisonWithPeers` both fail without the fix.
