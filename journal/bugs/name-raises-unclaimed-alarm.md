# An account's name raised the `unclaimed` alarm

**Found** by two testers (models). An operator opened a suspense account as "Unclaimed after a restore" in a network that was never restored, and the alarm stayed for as long as it had money.

**Cause.** An account that a restore opens again is known only by that name, and anyone could give it.

**Fix.** `OpenAccount` and the accounts file refuse the name. An account that got it from an earlier release raises no alarm unless it was opened after a restore.

**Test.** `TestOnlyARestoreOpensAnUnclaimedAccount` failed before. The script's opening is now refused, so [a copy](name-raises-unclaimed-alarm.patch) was run.

**Cost.** None.
