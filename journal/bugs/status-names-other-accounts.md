# Any token's status named other customers' accounts

A tester, a model that had not written the code, found this. A holder's `GetStatus` had the alarm `unforwarded`, with another customer's closed account in it.

## Cause

Every token got every alarm's detail. `unclaimed` names accounts too, `covered` a sum, and others the operator's folders.

## Fix

Only operators and auditors get details. A list of the private alarms would have missed the next new one.

## Test

`service.TestAnAlarmNamesAccountsOnlyToThoseWhoMayReadThemAll` fails without the fix.

## Cost

Other tokens see only an alarm's kind, as they already did for other outposts.
