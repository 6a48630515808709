# Disks that waited for their vault still listed tokens

**Found by** a tester, a model, on real processes. Old disks would list a revoked token as good.

**Cause.** Tokens and plans can be read during a restore, so their reads skipped every check of whether the outpost serves. That included the check for old disks.

**Fix.** They make that one check. `GetRoster` still answers, like `GetStatus`, since it says only what this replica knows.

**Test.** `cli.TestOldDisksListNoTokensWhileTheyWaitForTheirVault` failed before.

**Cost.** Tokens and plans can't be listed until the vault has answered or is given up.
