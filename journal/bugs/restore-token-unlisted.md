# The token that a restore wrote was in no list

**Found** by a tester (a model). The restore left an operator's token beside the replica's data. It was not listed, and outlived `token revoke admin/mars.token`.

**Cause.** It was signed with no record anywhere.

**Fix.** The restore's command carries its record. Its id follows from the restore's, so revoking the admin folder's file ends it too, wherever it lies.

**Tests.** `TestProductionRestoreEndsTheAdminFoldersToken` has both checks now. `TestARestoreListsTheTokenThatItWrites` fails with the record left out.

**Cost.** None.
