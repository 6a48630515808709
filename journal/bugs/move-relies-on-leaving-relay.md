# A move dropped a link because a retiring outpost still offered a path

**Found by** a tester, a model, on real processes. Once Luna had gone, Mars had no link, and finality stopped everywhere.

**Cause.** The move kept an old link only if no path was left, and counted paths through any outpost.

**Fix.** Only full members count as relays. One that is joining may never start, so it doesn't count either.

**Test.** `cli.TestAMoveCountsOnlyMembersAsRelays`.

**Cost.** The new site may have to take over a link that a newcomer would have made needless.
