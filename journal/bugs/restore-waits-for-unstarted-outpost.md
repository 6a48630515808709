# A restore and `retire --unjoined` waited for each other

A tester, a model, added Vesta, never started it, and restored every member. They waited to hear from Vesta, and Vesta could not be turned away during a restore.

**Cause.** Only a survivor may say that a newcomer never joined, and there was none. The operator's word was refused, like every change of the roster in a restore.

**Fix.** From format 6, a recovering outpost takes `--unjoined`. The alarm names that command. Its question says that it gives up the newcomer's payments if a restore has lost its join.

**Test.** `cli.TestARestoreOfEveryMemberCanTurnAwayAnOutpostThatNeverStarted`. The fix costs nothing.
