# A feed that was resumed one page back did not say what a restore took back

**Found by** a model that tested [the fix](feed-counts-remade-twice.md).

**How it showed.** A till printed a credit and died before it saved its cursor. A restore lost that payment, and the payer made it again. The till counted both.

**Cause.** A cut was reported only if it lay below the cursor. A reader may have handled a page beyond its saved cursor.

**Fix.** Every cut since the cursor was made is reported.

**Test.** `ledger.TestFeedShowsEntriesThatTakeLostNumbers` has the case, which failed before. The script holds.

**Cost.** Every feed at every outpost gets one such row for each restore, mostly with nothing to undo.
