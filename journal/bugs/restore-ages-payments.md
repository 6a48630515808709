# After a restore, a sheet that had just been paid was paid again

**Found by** a model that tested [the fix for leaps of the clock](sheet-paid-twice-after-long-power-cut.md). Mars paid wages with its clock six days behind, was backed up, and was restored. The same sheet was then paid under another name.
So it was when the restore came six days after the loss.

**Cause.** A restore's jump was not recorded as a leap, on the ground that the outpost had run meanwhile. It may not have.

**Fix.** The exception is gone. Every rise of the reading by over an hour is a leap, whether a restore or its closing makes it. A rise from the genesis still is none, so a restore with no backup doesn't make searches cover the whole history. It missed [a restore that waits](long-restore-ages-payments.md).

**Tests.** `ledger.TestARestoreAgesNoPaymentOfItsBackup` and `TestTheTimeUntilARestoreAgesNoPayment` fail without the fix.

**First attempt.** It recorded a leap only from the last date that came back from the peers. That missed a clock that was set between the backup and the loss, as the first test shows. Real processes paid twice that way too, and don't now.

**Cost.** For five days after a restore, a search reaches back to as much as five days before its backup. After one from a backup of over two days ago, a weekly sheet with the very same memos is stopped once.
