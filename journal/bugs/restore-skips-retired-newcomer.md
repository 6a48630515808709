# A restore went on without a newcomer that had joined and retired since the copy

**Found by** a tester, a model, who saw it once. Another model repeated it on real processes. Vesta joined, paid Earth and retired. Both founders were restored in new folders, from backups older than the join. They served without the payment, although Vesta's vault had it.

**Cause.** A network file doesn't say whether a retired outpost had joined. The restore took each for one that had been turned away.

**Fix.** It waits for such an outpost like any other newcomer, and its alarm names both ways out. A move also gives that outpost its links while its join is missing. Without that, the first try waited for ever.

**Test.** `replica.TestARestoreAsksANewcomerThatTheFileHasAsRetired` failed before. On real processes the payment now comes back after a move, `--unjoined` ends the wait too, and a restore beside a survivor needs neither.

**Cost.** If every member is restored from before an outpost was added and turned away, it must be turned away again.
