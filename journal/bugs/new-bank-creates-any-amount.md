# A new bank could create any amount of money

A tester, a model that had not written the code, found this. A bank's token that was issued without `--deposit-limit` opened an account with 900 billion.

## Cause

No limit was the default, with a warning.

## Fix

A new bank's token is refused unless it gives a limit, which may be 0. The bank and its limit are two commands, so in format 6 the ledger also begins each bank at 0, in case the second never arrives.

There is no way to ask for no limit. A large one does the same, and needs no new flag.

## Test

`service.TestANewBankNeedsADepositLimit` and `banking.TestABankWhoseLimitNeverArrivedCreatesNoMoney` fail without the fix.

## Cost

A script that founds a bank without a limit now fails. A bank that exists keeps what it has, and `token list` shows that.
