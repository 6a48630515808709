# A repeat after a routine rotation issued a second set of tokens

A tester, a model that had not written the code, found this. `token issue --file` was repeated with its key after `keys rotate`, and each holder then had two tokens.

## Cause

The ids were derived from the caller's own token, which a rotation renews.

## Fix

In format 6 all of the admin folders' tokens count as one sender, and so do all of a bank's. Tokens that format 5 recorded are still found under the caller's own id.

A bank's next token is refused, and is not given the first set. Otherwise a thief could fetch holders' secrets that revoking the stolen token would not end.
The first attempt made all operators one sender. An existing test showed why not: one operator's token must not fetch what another has issued.

## Test

`service.TestARepeatGivesTheSameTokensUntilAllHaveEnded` and `TestABanksNextTokenGetsNeitherASecondSetNorTheFirst` fail without the fix.

## Cost

A bank that has changed its token must use a new key. Keys from format 5 needed [a further fix](repeat-after-renewal-resets-limit.md).
