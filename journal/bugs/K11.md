# A restore dropped, without a trace, payments that a peer held behind a gap

**Found by** a model that tested restores. The manual had it as a limit.

**How it showed.** Mars was lost in a catch-up, with no vault. Earth held its newest payments behind the backlog, and showed them as incoming. The restore dropped them, and nothing could list them afterwards. The first rows of an atomic batch went the same way.

**Cause.** A closing keeps only a prefix of whole batches, and `backup compare` reads only an outpost's own copies.

**Why they are still dropped.** [An earlier attempt](known-n17-final-entries-lost.md#an-attempt-at-the-entries-behind-a-gap) made them again, and so made a refund without its payment. That argument stands.

**Fix.** As a replica learns the closing, it writes what it drops of the other outpost's stream to a sheet in its folder. It does so by default, since afterwards nothing has those entries. `status` names the files.

**Wrong guess.** A sheet that can be paid as it stands. Peers have no keys, so it would pay every row twice whose sender follows the advice to send a lost payment again.
Each row therefore has a status that stops the sheet, until the operator has asked its sender and approved or deleted it.

**Test.** `cli.TestPaymentsThatAPeerHeldBehindAGapComeOutAsASheet` runs real processes, and failed without the fix. `streamstore.TestAnOldViewReadsAllThatCanBeDecodedBeyondACut` covers held entries and coded blocks.
A batch in part was not tried on real processes.

**Cost.** About 130 bytes for each entry at each replica, and at most a tenth of its free disk. The sheet is written beside the ledger's work, and a replica that is asked to stop finishes it first. No format changes.

**What is left.** A coded block whose model was to be trained on the gap can't be decoded by anyone, and is only counted: `streamstore.TestKnownIssueABlockFarBehindAGapCannotBeListed`.
No receiver can mend that, since the block names accounts by ranks that only the missing entries give. The sender could write every block plain, at [5.52 bytes an entry against 4.78](../codec.md#which-codec).
We did not build that. A gap this wide arises when the link is the limit, so 13% fewer payments would have crossed by the time of the loss, and those are not listed either.
A replica that is killed as it writes has no sheet, unless it replays the closing. Its outpost's other replicas have theirs.
