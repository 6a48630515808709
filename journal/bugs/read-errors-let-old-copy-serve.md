# Passing read errors at the only good holder let an old copy serve

**Found by** a tester, which was a model, in the fix for [a bad sector after a power cut](power-cut-bad-sector-deadlock.md). A and B acknowledged 20 payments while C was down. All rebooted, B on an old copy,
and A's intact disk gave `EIO` for its first seconds. All 20 were lost. The last release keeps them.

**Cause.** That fix had A give up its data while its peers were only waiting for it. Its word that it was empty was all that they needed to count themselves current, so their consent to its removal proved nothing.

**Fix.** A gives up only while a majority without it is current, as before. If a peer reboots after that and before the removal is committed, A says nothing to it. The last release had that second hole too.

**Tests.** `TestPassingReadErrorsDoNotLetAnOldCopyServe` has both. `TestRebootedPeersWaitForAnUnreadableDiskUntilAVouch` replaces the test which asked that the peers go on by themselves,
and `TestRandomFaults` now has an operator empty the unreadable disk if no majority is current without it.

**Cost.** After a power cut, a lasting bad sector stopped the outpost again. The other file has the later fix, in which A shows where its log ends.
