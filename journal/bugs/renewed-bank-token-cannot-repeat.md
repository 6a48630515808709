# No document said that a bank's next token can't repeat a key

A tester, a model that had not written the code, found this while trying to break a fix. A bank's renewed token got `rejected` for a key with which its earlier token had issued a holder's.

## Cause

The refusal [is meant](token-file-repeat-issues-second-set.md), but the manual and the changelog left it out.

## Fix

Both now say so.

## Test

`service.TestABanksNextTokenGetsNeitherASecondSetNorTheFirst` shows the refusal.

## Cost

None.
