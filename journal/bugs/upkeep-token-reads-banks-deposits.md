# An upkeep token could read banks' deposits

A model found this as a tester, on real processes, and another model fixed it. `ListTokens` gave it each bank's net deposits and limit, though that role may read no money.

**Cause.** A token's description was the same for every caller.

**Fix.** Both amounts are left out for that role.

**Test.** `service.TestNoRoleGetsPastTheRuleAtRestOrDuringARestore`.
