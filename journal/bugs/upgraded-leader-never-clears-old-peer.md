# With one of five down, upgraded replicas ignored an old one for good

**Found by** a tester, which was a model, on real processes, in [the rule for upgrades](old-machine-beside-an-unaware-peer.md). A replica of the third release restarted, and was never cleared. The next restart stopped the outpost, with four of five up. Nothing was lost.

**Cause.** The check reused a rebooted replica's rule, which goes by the peers' hellos alone. The replica that checks is current, and may be the leader or one of the three that must hold a new entry.

**Fix.** It counts itself, from where its log stood when it first heard that process.

The tester also saw, in the code, that a finished check kept asking for the longest log that it had been shown. If that had an uncommitted tail and its disk was then lost, nobody could be elected.
The check now follows a log that gets shorter, as a rebooted replica does.

**Tests.** `TestARestartOfTheThirdReleaseIsClearedWithOneOfFiveDown` and `TestACheckDoesNotWaitForATailThatIsLost` each fail without their fix. The script holds. **Cost.** None.
