# `token revoke` claimed to end the token of an earlier release's restore

**Found by** a model that tested [the fix](restore-token-unlisted.md) that caused it.

**Cause.** The command worked the token's id out from the restore, and an outpost revokes any id. Earlier releases drew that id at random, and recorded nothing.

**Fix.** It claims only an id that the outpost lists. Otherwise it says that such a token may be left, and must be revoked by its file. Nothing else knows its id.

**Test.** `cli.TestRevokeClaimsNoTokenOfAnEarlierReleasesRestore`.

**Cost.** One more listing.
