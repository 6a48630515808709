# A newcomer that was restored after its last entry never retired

**Found by** a model, in seeds 5112 and 5120 of `TestRandomJoinsAndLeavesWithRestores`. The sixth release has it too. It was not shown on real processes.

**How it showed.** `status` said for ever that its last entry must be final everywhere, although it was. Nothing was lost, and the others would have closed its links an hour after it was switched off.

**Cause.** The last entry was not final yet, so a closing opened the leaver's new life. Restored from its peers, it was a newcomer again. An outpost that has left is never admitted, and only one that serves closed its own links.

**Fix.** A leaver that is still joining may close them too.

**Test.** `sim.TestANewcomerThatIsRestoredAfterItsLastEntryRetires` failed before, and fails at 09e19816. Both seeds pass.
