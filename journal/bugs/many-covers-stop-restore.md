# A restore with over 212,000 covers never ended

**Found** by a tester (a model), on real processes. 380,000 accounts at Mars spent advised wages, and both holders of the wages were lost. The restored outposts served nothing, and their alarm gave no reason.

**Cause.** The move that learns a closing carried all its covers, as 158 bytes of JSON each. The log takes no command over 32 MiB. The closer dropped that error, and rehearsed and proposed again for ever.

**Fix.** From format 6 on, the leader commits the covers ahead of the move, packed in pieces of 1 MiB. The move names them by their hash, so the pieces of a deposed leader are never used.
Every restore with covers goes this way, so that the random restores test it. A move that can't be committed now puts its error in the alarm.

Packing alone would only have moved the limit to a million covers. Having each replica work the covers out would have made the whole rehearsal part of the log's format.

**Tests.** `replica.TestAMoveFitsTheLogHoweverManyCoversItHas` fails without the pieces. `restoring.TestOnlyTheCoversThatAMoveNamesAreMade` has two leaders and crashes between pieces, and `replica.TestTheAlarmSaysWhyAMoveWasNotCommitted` has the alarm.

**Cost.** One more commit for each 40,000 covers. The pieces stay in memory and in snapshots until the move, at about 25 bytes a cover.
