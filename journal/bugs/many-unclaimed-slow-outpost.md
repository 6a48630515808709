# Tens of thousands of unclaimed accounts slowed every step

**Found by** a tester, a model, on real processes. After a restore had reopened 56,000 accounts, the idle replica used 80% of a core, and a restart took 23 s.

**Cause.** Each step looked up every reopened account for the alarm, and hashed their list as JSON for the digest. None of that counted towards a snapshot. Adding an account also searched and copied the list.

**Fix.** A step looks at 256 of them, in turn. The list has a set and a running hash beside it, and from format 6 the digest takes that hash. Snapshots have the same list as before.

**Test.** `restoring.TestAStepCostsNoMoreWithManyUnclaimedAccounts` fails without the fix. `TestALongListOfUnclaimedAccountsIsFollowedAcrossARestart` checks the count. In the tester's script, with 59,530 accounts, the restart took 1.0 s.

After later changes to the links, the script's payments no longer overtake the openings, so it can't set its case up. A copy opens 120,000 accounts, and pays the last 60,000 in batches of 200. Its verdict is unchanged. With 60,000 unclaimed accounts, the fifth release restarted in 34 s, and this one in 2.0 s.

**Cost.** With more than 256 accounts the alarm lags: by four minutes for 60,000 at an idle outpost, which steps once a second. After a restart its count climbs for as long. An outpost that is still in format 5 hashes the whole list, since its digests must not change.
