# A move took an outpost that was running, and closed links with payments on them

**Found by** a tester, a model, on real processes, with a true delay above the network file's.

**Cause.** The wait took the file's delay for the truth. Once that had passed, news that went on arriving counted as leftovers from relays. The wait was skipped for an outpost shown as dark. It also took five wall seconds without news for silence, though announcements can be 40 seconds apart.

**Fix.** One rule, in `listening.hear`. The wait lasts at least the longest delay that the file gives or the links have learned. It ends only after a mission minute with no new announcement, watermark or entry. It refuses once an announcement is from after the move began.

**Test.** `cli.TestAMoveListensUntilTheOldSiteIsSilentOrSeenToRun` tests the new rule, so it can't be run on the old code. The two scripts that showed the bug hold.

**Cost.** A move of a dark outpost waits a light time too, and any move waits while relays still pass on that outpost's backlog.
