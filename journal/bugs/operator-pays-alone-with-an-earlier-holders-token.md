# An operator could pay alone with a holder's token from before the rule

This was Q57, a stated limit. A model showed it on real processes, and another model fixed it.

**Cause.** Turning the rule on checked only gateways' and banks' tokens.

**Fix.** It checks every token that can pay alone. That includes those that a bank's token issued, unless that token is named, since an operator can make a bank for the purpose.

| How to cover 60,000 holders | Outcome |
|---|---|
| End them all | Rejected: it signs every customer out. The refusal names it as a choice |
| A flag, or their count | Rejected: a token could be slipped in between the approval and the act |
| A hash of their ids | Rejected: some expire every hour, so an approval would never last |
| **The time up to which they were issued** | Chosen. It can't be in the future, and the approver sees it |

**Limit.** A token that both people keep still pays for whoever has its secret.

**Test.** `service.TestHoldersTokensFromBeforeTheRuleMustBeKeptOrRevoked`.
