# A rotation left out added replicas, and stopped the outpost

A tester, a model that had not written the code, found this. Mars grew from one replica to three. `keys rotate` from an admin folder whose network file had only the first exited 0, and Mars lost its majority.

## Cause

The command took the replicas from the file, which it read before it had the folder's lock.

## Fix

It reads the file again under the lock, and changes nothing if a replica that has a majority lists other members. That also keeps the new keys from a removed replica. A replica with no majority may be behind, so it counts only if it knows of a replica that the file has never had.

## Test

`cli.TestARotationNeedsTheOutpostsOwnListOfReplicas` fails without the fix.

## Cost

An addition or a removal that was cut off must be finished before a rotation, even one with `--now`.
