# A restore that waited for days let a sheet be paid again

**Found by** a tester, a model, on real processes. Mars paid wages in a blackout, lost its disks, and was restored at once. The restore waited six days for the links. Minutes after it ended, the same sheet was paid under another name.
After a restore with no backup, so was a sheet whose memos differed only in case.

**Cause.** [The last fix](restore-ages-payments.md) went by gaps between readings alone, and a recovering outpost goes on reading its clock. It brought this bug. With no backup, the record began at the restore.

**Fix.** Every rise of the reading is a leap while the outpost is unfit to serve. With no backup, the time from the last recovered entry is one too.

**Tests.** `ledger.TestTheTimeForWhichARestoreWaitsAgesNoPayment` and `sim.TestTheOutageBeforeARestoreFromPeersAgesNoPayment` failed before. The script holds, in both of its cases.

**Cost.** One more condition for each command. With no backup, leaps from before the last entry are forgotten, since only a backup has them.
