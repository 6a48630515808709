# A bank lifted an operator's daily limit

A tester, a model that had not written the code, found this. An operator limited an account to 1.00 a day. Its bank lifted the limit and paid 900.00.

## Cause

A limit did not record who set it.

## Fix

A bank may set any limit up to the operator's last, which is remembered behind the bank's own. This is part of [one rule for freezes, limits and closings](bank-redirects-seized-account.md).

## Test

As for that rule.

## Cost

As for that rule. An account on which a bank has set a limit or a closing takes about 30 more bytes of memory at its home.
