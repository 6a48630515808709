# A leaver's last entry was made again without the cover that its restore had added

**Found by** a tester, a model, on real processes. Ceres was restored from a disk that ended with `has left`, and hosted a cover. No outpost that stayed had the alarm `covered`.

**Cause.** The last entry names the covers that the heir takes over, and the tail was made again with the old memo.

**Fix.** From format 6 a tail stops before a last entry, as it does before a leaver's dated credits. The wind-up then writes that entry anew, and so also forwards any money that the restore has brought.

**Test.** `restoring.TestALeaverWhoseTailHasItsLastEntryHandsOverANewCover` failed before.

**Cost.** None.
