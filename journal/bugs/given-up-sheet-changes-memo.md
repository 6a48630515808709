# `given-up-ID.csv` paid with another memo

**Found by** a model that tested the latest fixes.

**How it showed.** A lost payment with the memo `+++090/9337/55493+++` was paid again with an apostrophe before it.

**Cause.** The sheet guarded against formulas as exports do, which the reader does not undo.

**Fix.** It escapes memos as `backup compare` does. Without a key, the reader undoes that only where the reference begins with `lost-` and the cell is exactly such an escape. `cli.TestPaymentsThatAPeerHeldBehindAGapComeOutAsASheet` pinned the apostrophe, and now checks the escape and the paid memo.

**Test.** `sheet.TestALostPaymentKeepsItsMemoWithoutAKey` failed without the fix.

**Cost.** Escaped memos are harder to read, and a row whose reference loses its `lost-` is paid with the cell as it stands.
