# A key from before the upgrade acted again after a rotation

A tester, a model that had not written the code, found this while trying to break a fix. A bank was founded with a key under the fifth release, and its limit was later cut to 0. After `keys rotate`, repeating the first command put the old limit back.

## Cause

Format 5's ids were looked for only under the caller's present token. [The first fix](token-file-repeat-issues-second-set.md) wrongly took it that nothing recorded could link that to an earlier one.

## Fix

Every token that has issued another is on record. So the ids are also looked for under each recorded token of the admin folders, or of the caller's bank.

## Test

`cli.TestAKeyedTokenFromThePreviousReleaseActsOnceAcrossARotation` fails without the fix.

## Cost

In a network from before format 6, a replica's first keyed request for tokens reads all the records once.
