# An outpost restored from before its neighbour's move called the destroyed site for ever

**Found by** a tester, which was a model. In a production network of two, Mars moved to new machines. Earth was then restored in its own folder from an older backup, and stayed at "waiting for an answer from mars".

**Cause.** The folder remembered the sites of newcomers alone, and a restore adopted those only for slots that it lacked. So Earth reported to the old address. Mars sends a site only to a neighbour whose last report lacks it, and Earth's last had it.

**Fix.** From format 6 on, `known-outposts` has the moved founders too. A restored outpost adopts any remembered site that is newer than its own. That also mends the same fault for a newcomer that has moved.

**Test.** `replica.TestAFolderRemembersTheMovesThatABackupLacks`.

**Not done.** A restore in a folder that never saw the move, and whose network file is older than it, still needs another neighbour or the admin folder's network file. Having an outpost repeat its site to a silent neighbour would cover that, but would lengthen its reports through every blackout.

**Cost.** One small write in each replica's folder for each move.
