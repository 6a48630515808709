# `verify` passed a network whose outposts disagreed on a holder's name

**Found by** a tester, which was a model, in [rename-loses-name-elsewhere](rename-loses-name-elsewhere.md).

**Cause.** The checker replayed each history, and compared only hashes and balances with what outposts showed. The histories were right. The state that outposts had drawn from them was not.
The simulator and the storms also sent only short names and memos, so they never met the fault.

**Fix.** A replay notes each account's last rename, its home's last limit, and who has joined or left. `verify` then asks each outpost for those accounts and for its status.
A name or a limit that differs is excused only if the account has a later entry of that kind, since they take effect before they are final. The simulator applies the same rules in its new cases with the longest texts.

**Tests.** `check.TestAnOutpostShowsTheNamesAndLimitsOfItsHistory`, `check.TestAnOutpostKnowsAtLeastTheRosterOfItsHistory` and `audit.TestANameOrLimitThatIsNotFinalYetBreaksNoRule`.
`cli.TestRollingUpgradeEndsAMissedJoinAndLeave` has `verify` find a name, a join and a leave that the fifth release really lost.

**Cost.** `verify` makes one more call for each renamed account at each outpost, and for each limited account at its home. It now exits with 1 on a network with such damage, until [the upgrade has mended it](lost-memos-repair.md).

**Not checked.** The names of accounts that were never renamed, the sponsor, and unsettled covers. The roster is skipped if the status comes from a replica that lags.
