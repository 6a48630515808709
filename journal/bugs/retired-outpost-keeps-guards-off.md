# A retired outpost kept format 6's rules off for ever

A tester, a model that had not written the code, found this while trying to break a fix. Ceres had retired, and the others were upgraded. A bank could still lift an operator's limit.

## Cause

Those rules wait until every outpost has reported format 6, and that counted retired ones. A retired outpost's last report never changes.

## Fix

An outpost whose links are closed for good is left out. One that is still leaving counts, since it still reads the others' entries.

## Test

`replica.TestARetiredOutpostHoldsNoFormatBack` fails without the fix.

## Cost

None.
