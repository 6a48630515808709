# A feed's cursor was refused for good after a restore that forgot an earlier one

**Found** by a tester (a model), with a random run. A cursor was taken after one restore. Every outpost was then restored from backups older than that, and the cursor got `invalid cursor`.

**Cause.** A cursor named only its last closing. Once nobody knew that closing, nothing said which of its counts still meant the same entries.

**Fix.** In format 4 a cursor carries each closing's cuts. If the outpost has other closings in their place, the two branches share every stream up to the first cut of either, and the
counts are lowered to that. An outpost that merely hasn't heard of the cursor's closing still refuses it, since lowering the counts there would later repeat final entries. That refusal now says why.

**Test.** `TestAFeedResumesAfterARestoreThatNobodyRemembers` failed before.

**Cost.** About 20 characters of cursor for each restore that the network has had. A cursor from before format 4 whose closing is forgotten lacks the cuts, and is refused with the advice to start again with `since`.
