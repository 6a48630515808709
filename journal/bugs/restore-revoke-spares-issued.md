# A restore's --revoke spared a thief's tokens

A tester, a model that had not written the code, found this while trying to break a fix. A bank's token was revoked with `--keep-issued` before a backup, and in full after it. A restore that named it in `--revoke` brought its holders' tokens back.

## Cause

The restore left alone any revocation that the backup had. `backup compare` looked only at each token's own record.

## Fix

Naming a token always ends those that it issued. `backup compare` lists the holders' tokens that had ended with their issuer and work again.

## Test

`revoking.TestARestoreEndsWhatANamedTokenIssuedThoughTheBackupSparedIt` fails without the fix.

## Cost

If a backup lacks both revocations and another outpost heard of both, `--revoke` accounts for only one, so the restore ends every token.
