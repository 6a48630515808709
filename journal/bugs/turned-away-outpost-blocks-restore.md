# A restore waited for an outpost that was turned away after the backup

**Found by** a tester, a model, on real processes. The advised `outpost retire --unjoined` exited with 0, and did nothing.

**Cause.** The command trusted the admin folder, which had the outpost as retired. The restored roster did not.

**Fix.** With `--unjoined` it asks the sponsor.

**Test.** The second restore of `cli.TestARestoreOfEveryMemberCanTurnAwayAnOutpostThatNeverStarted` failed before.

**Cost.** A repeat of the command needs the sponsor within reach.
