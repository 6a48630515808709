# The first `certs renew` as root stopped the admin folder's owner from revoking tokens

**Found by** a model that tested the runbook. It is what [an earlier fix](root-command-locks-service-out.md) left.

**How it showed.** `token revoke` failed with "permission denied" on `replaced-tokens.toml`, and the token went on working.

**Cause.** A file that root replaced kept its owner, but a new one stayed root's.

**Fix.** In the admin folder and a replica's, a new file from root belongs to the folder's owner. A token or a cursor that root writes to a path of its choice stays root's.

**Test.** `folder.TestANewSettingsFileFromRootBelongsToItsFoldersOwner` failed before, as root. The script holds.

**Cost.** None.
