# A repeat revived a token that a rotation had ended

A tester, a model that had not written the code, found this. After `keys rotate --now`, a repeated keyed `token issue` gave a token that paid, while `token list` showed it as revoked.

## Cause

The repeat found the first attempt's record, and signed its id with the new key. A call goes by the token's generation, and the list by the record's.

## Fix

The ids depend on the last rotation that ended every token, as they do on the last restore. So the repeat gives a new token with its own record. A record whose generation has ended is never signed.

## Test

`service.TestARepeatGivesTheSameTokensUntilAllHaveEnded` fails without the fix.

## Cost

None beyond [that of looking for the record](repeated-bank-token-redraws-banks.md).
