# `retire --unjoined` in a restore took an outpost that had joined

**Found by** a tester, a model, on real processes. The sponsor was restored from before Vesta's join, while the member that held the join was dark. Its alarm advised `--unjoined`, which succeeded. The join then came back, and the restore waited for Vesta for ever.

**Cause.** [An earlier fix](restore-waits-for-unstarted-outpost.md) let any recovering sponsor take that command, where only one with no surviving member needs it.

**Fix.** The leader refuses until every member has reported, during the restore, that it lacks the join. It also refuses if any other outpost, the newcomer included, has reported holding it.
Only the sponsor advises the command, and only once it has heard every member. At first every outpost did, and one that had heard the sponsor could advise what the sponsor still refused.

**Test.** `sim.TestARestoredSponsorTurnsAwayNoOutpostWhoseJoinAnotherMayHold` failed before.

**Cost.** None, since the restore waits for those members anyway.
