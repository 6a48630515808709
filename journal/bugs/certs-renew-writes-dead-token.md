# After a restore, `certs renew` wrote a token that was already ended

**Found** by a tester (a model).

**Cause.** It copied the restore's name from the old file, which might be damaged or older than the restore, and never asked the outpost.

**Fix.** It asks every outpost, and renews again where the answer differs. It names those that it couldn't ask, with what to do.

**Test.** `TestProductionRestoreEndsTheAdminFoldersToken` now renews before anything else has told the folder of the restore.

**Cost.** Up to 3 seconds when an outpost is out of reach.
