# After a restore, a feed gave a dated payment that still waited

**Found by** a tester, a model, on real processes. Every outpost was restored from a backup that was ten hours old, so the clocks were behind. A feed with a cursor from before the loss then gave a new dated payment as final, three hours before its release.

**Cause.** A cursor's reach through the releases never fell, so that no credit would come twice. That reach came from a release which the restore had taken back, and so it covered payments that were made afterwards.

**Fix.** On every page the reach falls to what the outpost has released now. The cursor keeps the old reach with the counts of entries that the feed had then read, and those credits don't come again. It drops that record once the releases have caught up.
The rule doesn't ask why the reach fell, so it also covers a cursor that is taken from another outpost to the payee's home.

**Test.** `query.TestAFeedForgetsTheReleasesThatARestoreTookBack` failed before.

The tester's script gave a wait of three hours, which now gets [`clock_in_doubt`](waits-cut-short-after-power-cut.md). That refusal is right: the clock is ten hours behind its machines, and the wait would be over as soon as it was put right.
A copy of the script gives the same moment as a time, the outpost's clock plus three hours, and judges as before. It shows the bug without the fix, and holds with it.

**Cost.** The cursor is about 50 bytes longer meanwhile, and a replica of the fifth release refuses it.
