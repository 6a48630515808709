# `outpost retire` failed for a leaver that was restored as it retired

**Found by** a tester, a model, on real processes. The command exited with `halted`, and left the outpost in the admin folder.

**Cause.** The others had closed its links, so its restore never ended. The command asked the heir only if the leaver gave no answer at all.

**Fix.** It also asks the heir if the leaver answers `halted`.

**Test.** `cli.TestALeaverThatIsRestoredAfterItHasRetiredLeavesTheAdminFolder` failed before.

**Cost.** None.
