# A rotation could be lost with the one replica that had it

This was a known issue of the fifth release. `keys rotate` reported success once one replica had its last step. If that replica was removed before it told the others, the old keys and tokens stayed in use.

## Cause

The command relied on that replica to tell the others.

## Fix

It succeeds only once a majority has the last step. Otherwise it exits 3, and says to run it again.

## Test

`cli.TestARotationSucceedsOnlyOnceAMajorityHasItsLastStep` fails without the fix. `sim.TestARotationOutlastsOneOfTheReplicasThatHaveIt` replaces the known issue's test, whose case the command no longer calls a success.

## Cost

None.
