# A payment that a restore called lost during an upgrade was paid after all

**Found by** a model that checked [the fix for tails](tail-brings-back-lost-ids.md), on real processes.

**How it showed.** Mars ran this release and Earth the third. Mars was restored from a backup, and a payment was `lost`. Earth was upgraded, Mars was restored from its last disk, and the payment was made again.

**Cause.** While any outpost lacks format 4, a cut has only the fields that the third release stores. A later life took such a cut for one of the third release's own, which may hide this very tail.

**Fix.** The closing's ID tells them apart. Earlier releases drew only odd ones. It is now even if every outpost that is being restored runs this release, whatever the survivors run. Those have told the closer of their tails,
so a tail outlives such a closing only as far as its cut says.

**Wrong guesses.** Dropping the tail after every short cut was built first. It loses acknowledged payments when the third release's last-disk restore is started again with this one.
A mark in the life, which needs no closer, fails too: a closer of the third release sees no tails, and its proposal can be decided after the life that would have turned it down is gone.

**Tests.** `ledger.TestATailBringsBackNothingThatARestoreDuringAnUpgradeCalledLost` and `closing.TestAClosingKnowsOfTailsUnlessALostOutpostRunsAnEarlierRelease` failed before. The tester's script holds.

**Cost.** None.

## A restore that the third release made

Let that release restore Mars, in one history from a backup and in the other from the last disk, and let the new life die before any entry of it has left. That release sends nothing of a tail, so the closing,
the peers and the last disk are the same in both. In the first history the payment was lost, and its payer may have paid in some other way. In the second Mars had said that it was made again, and it is on the disk.
So any rule pays one twice or loses the other.

The fourth release kept the payment. That was a guess, and the operator knows which restore it was. So the restore now stops before it accepts a closing,
and `backup restore --called-lost` gives the answer. It stops only then, because entries that come back from the peers can settle the question first.
A model made this change. `restoring.TestATailBringsBackWhatWasCalledLostOnlyOnAnOperatorsWord` and `closing.TestNoClosingIsAcceptedWhileATailAwaitsARuling` show it.
