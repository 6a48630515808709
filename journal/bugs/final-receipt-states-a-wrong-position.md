# A final receipt stated a position that a restore had changed

**Found** by a model that read the journal (Q26), and shown by another with two outposts restored at once. The payment was kept at position 11, and its receipt verified with 12.

**Cause.** The keys file could show that a restore had dropped the payment, but not that it had dropped an earlier one.

**Fix.** A receipt or a checkpoint says how many restores its signer knew of. If the keys file lists more, `receipt verify` still passes, and says that the position and the hash may have changed.
We counted restores, since no clock can say which came first. An exact answer needs the position of each restore's last kept entry, which would have every outpost read old history for each keys file.

**Test.** `receipt.TestAPositionIsInDoubtOnlyAfterALaterRestore`.

**Cost.** Most restores change no position, and earlier receipts are marked all the same. So are the previous release's, in any network that has had a restore.
