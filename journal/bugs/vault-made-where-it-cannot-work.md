# A vault was created where nothing could be restored from it

A model found this with real processes, and another fixed it. At `s3://bucket/a//b`, the replica stored 39 objects in 25 s and never saw its own snapshot. The alarm only said to wait, and a restore found no copy.

## Cause

SeaweedFS 4.18 drops the second slash from an object's name, and not from a listing's prefix. Creating a vault only put and got the marker, so any fault in listing or deleting passed, as did rights that cover only the marker.

## Fix

`vault.Create` puts, gets, probes, lists and deletes an object among the vault's own, for folders, buckets and backups alike, and also if the vault exists. It gives a listing five seconds to catch up.
If a step fails, it removes the marker that it wrote.

Refusing a doubled slash in the location would have been quicker to say. It would stop a vault that works on a server which keeps names as they are, and it would catch no other cause.

## Test

`vault.TestAVaultIsMadeOnlyWhereEveryCallWorks` has eight flawed stores, and fails without the fix. `TestABucketOfARealServerIsAStore` has the doubled slash, on SeaweedFS.

## Review

Another model tried twelve places and sets of rights on SeaweedFS, and restored from those that were accepted. It also ran 60 creations, half with too few rights, beside running replicas, and the vault still restored.
One place got through: a prefix of 923 characters left room for the trial's name, and not for a log object's. The trial's name is now the longest.

## Cost

Six small calls for each `vault create` and each backup.
