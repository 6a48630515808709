# A renewed certificate from before a rotation stopped the outpost

A tester, a model that had not written the code, found this. An operator ran `certs renew`, then `keys rotate`, and then copied the renewed files as told. The replicas took them up and refused each other.

## Cause

A replica did not check the generation of its own new file. The rotation also left the stale files beside the admin folder.

## Fix

A running replica keeps its certificate in place of an older one that has ended, and raises the alarm. The rotation rewrites the files that wait to be copied.

A replica that is started with such a file has no other, and stays out until it gets a current one.

## Test

`folder.TestARenewalFromBeforeARotationIsNotTakenUp` fails without the fix.

## Cost

None.
