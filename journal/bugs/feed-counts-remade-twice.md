# After a restore, a shop's feed gave one payment as two credits

**Found by** a model that tested the guides.

**How it showed.** Mars was restored from its last disk in a blackout. A till that counted each id once had counted `mars-232`, and then got the same payment as `mars-232.a8dbd81b012d`.

**Cause.** A feed lowered its cursor to the restore's cut without a word. So nothing ever undid what it had given above the cut. That held for a lost payment as well as for a remade one.

**Fix.** The page that lowers the cursor says so, with the outpost and the first number that is void. The till forgets those, and gets what was kept again. `statement --follow` prints it as a row with
a change of 0, so that it is in order with the others in the till's file, and an older program passes over it.

**Wrong guesses.** Naming the old id on the remade entry is unsound: the other replicas may have given that id to another payment, which the feed may have shown. It would also leave lost payments counted.
Ending the feed with an error, as the history's does, would break the promise that a cursor outlasts a restore.

**Tests.** `ledger.TestFeedShowsEntriesThatTakeLostNumbers` and `cli.TestAFeedTakesBackWhatARestoreUndid` fail with the ledger's part taken out.
The tester's script counted ids by the old guide, and no feed can satisfy that. It holds once its till follows the new one ([the difference](feed-counts-remade-twice.patch)).

**Cost.** A till must handle one more kind of row to gain anything. The outpost can't tell whether a lost entry was this account's, so the row may undo nothing.
