# A restore with an earlier release waited, and nothing said why

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** After every outpost was upgraded, Mars was restored with the third release. It went on "waiting to hear from earth", Earth had no alarm, and finality stopped at both. Nothing was lost, and upgrading Mars ended it.

**Cause.** The format that all outposts read only rises, so Earth's reports stay in format 4. Mars can't read them, and so never begins the closing that would raise Earth's alarm.

**Fix.** An outpost in a network of format 4 raises `awaiting_restore` when a peer reports that it is being restored and reads less. The alarm says to upgrade it. The wait itself is right, and the old program's own words can't be changed.

**Test.** `replica.TestAnOutpostThatIsRestoredWithAnEarlierReleaseIsNamed` fails without the fix. The tester's script holds.

**Cost.** None.
