# The final position fell during a restore

A model found this as a tester, on real processes, and another model fixed it. `ListApprovals`, `ListTokens` and `ListConjunctions` gave the old copy's position, and the first could say that the rule of two people was off.

**Cause.** Those calls work during a restore on purpose, and filled in all their fields from the copy.

**Fix.** They give no position, and no bank's amounts, until the outpost has caught up. `ListApprovals` gets `halted` until the closing if the copy lacks the rule. It still works if the copy has the rule, since an excuse may need an approval.

**Test.** `service.TestNoRoleGetsPastTheRuleAtRestOrDuringARestore`.
