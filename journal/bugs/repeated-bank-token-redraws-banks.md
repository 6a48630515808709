# Repeating a bank's token drew the banks again

A tester, a model that had not written the code, found this. A keyed `token issue --role bank` was repeated after its accounts had gone to another bank. That extended the other bank, which could then deposit past its limit. A repeat after the bank had grown was refused.

## Cause

The bank was set up before the token's record was looked for.

## Fix

A request whose token is on record sets nothing up. The command now fails if that token has been revoked, where it used to call it good.

## Test

`service.TestARepeatedBankTokenRedrawsNothing` fails without the fix.

## Cost

A keyed request for tokens takes one more round among the replicas.
