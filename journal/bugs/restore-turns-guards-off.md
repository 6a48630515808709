# A restore turned format 6's rules off again

A tester, a model that had not written the code, found this while trying to break a fix. In an upgraded network from which an outpost had retired, a bank could overrule an operator again after a restore from peers.

## Cause

The restored outpost waited for a report from the retired one.

## Fix

[A retired outpost no longer counts](retired-outpost-keeps-guards-off.md).

## Test

As for that bug.

## Cost

None.
