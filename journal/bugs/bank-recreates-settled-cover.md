# A bank created a settled cover's money again

A tester, a model that had not written the code, found this while trying to break a fix. An operator settled a cover of 500.00 from a bank's account. The bank, whose limit was 0, then deposited 500.00.

## Cause

A bank's net deposits leave covers out, but count a settlement like any withdrawal.

## Fix

A settlement from a bank's account is refused. The operator pays the sum to an account of no bank, which changes no bank's net deposits, and withdraws it there.

Leaving settlements out of the sum was the other choice. Format 5 has counted some already, so a restore that dropped one of those would have left the sum wrong.

## Test

`service.TestNoCoverIsSettledByABankOrFromItsAccounts` fails without the fix. The tester's script now meets the refusal, so a copy of it follows that advice before it tries the same deposit.

## Cost

One more payment for such a settlement. A late repeat of a settlement is refused, and not replayed, if its account is a bank's by then.
