# Revoking a bank's token left the holders' tokens that a thief had issued

A model listed this while it read the manual against the promises. Whoever took a bank's token could issue paying tokens for all its accounts, good for ten years. The other parts of this item are [the deposit limit](new-bank-creates-any-amount.md) and [daily limits](bank-lifts-operators-limit.md).

## Cause

A token's record did not say who issued it.

## Fix

In format 6 a holder's record names the bank's token that issued it, and counts as revoked once that is. So the revocation writes one record, however many tokens it ends. That record is never forgotten, since the holders' tokens may expire later.

Replacing a bank's token that has not leaked must not sign out all its customers, so an operator can give `--keep-issued`. A bank can't, or a thief could make a stolen token look dealt with.
Operators' tokens don't end what they issued: revoking one is how an admin folder renews its own.

## Test

`service.TestRevokingABanksTokenEndsThoseThatItIssued` and `revoking.TestATokenThatEndedWithItsIssuerStaysEnded` fail without the fix.

## Cost

Eight bytes for each such token, and a second look-up when it is checked. Tokens from before format 6 name no issuer, and must be revoked one by one; the command says so. A restore that has to repeat a revocation made with `--keep-issued` ends the holders' tokens too.
