# A former bank could still pay, with tokens that it had issued to holders

A model found this as a tester, on real processes, and another model fixed it. Their issuer had expired, so nobody was asked to revoke it before a handover.

**Cause.** The check looked only at banks' tokens that had not expired.

**Fix.** A handover is also refused while a holder of an account that changes hands has a good token whose issuer has not been revoked. The refusal names the issuer.
The first plan was to demand that every expired token be revoked. That is more work for operators, and misses an issuer whose record has been forgotten.

**Limit.** `--keep-issued` still keeps such tokens, since that is an operator's choice. Tokens from before format 6 don't name their issuer.

**Test.** `service.TestAFormerBanksHoldersTokensStopAHandover`.
