# A restore waits for a leaver that was switched off as it retired

**Found by** a tester, a model. **It is open.** Ceres was switched off as soon as it said that it had retired. A restore of Mars then waited for it, and finality stopped until an operator ran `outpost excuse`.

**Cause.** A leaver calls itself retired before it has sent that news. The others would close its links after an hour's silence, but they change no roster while a restore has frozen them.

**Not fixed.** The leaver needs to hear that another outpost has the news, over links which that news closes. That is a change of protocol, and was not tried.

**Test.** `sim.TestKnownIssueARestoreWaitsForALeaverThatWasStoppedAsItRetired`, which is expected to fail.
