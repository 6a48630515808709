# A leaver with a cover never finished, after an earlier retirement

A tester, a model that had not written the code, found this while trying to break a fix. Ceres retired under the fifth release. After the upgrade, Luna retired with a cover, and stayed leaving for ever.

## Cause

Handing a cover to the heir waits for every outpost to report format 6, and Ceres still counted.

## Fix

[A retired outpost no longer counts](retired-outpost-keeps-guards-off.md).

## Test

As for that bug.

## Cost

None.
