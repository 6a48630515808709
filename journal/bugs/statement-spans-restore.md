# A statement went on across a restore

**Found by** a tester, a model, on real processes. A restore took 12,000 payments back between two pages of a statement. The command exited with 0, and its entries added up neither to its closing balance nor to the account's.

**Cause.** A statement lowered its cursor to what the restore had kept, and went on. So did `FindPayments`. Only the books refused.

**Fix.** Both give `history_changed`. A search does so if the restore cut the entries that its first page saw. A statement's cursor doesn't say where its earlier pages began, so any restore ends it.
A longer cursor could tell, but the fifth release would refuse it during every upgrade, and restores are rarer.

**Tests.** `query.TestAStatementEndsAtARestore` and `TestASearchEndsAtARestoreThatCutsIt` failed before. The first replaces `TestStatementPagesLeaveOutEntriesThatTakeLostNumbers`, which pinned the old answer. The tester's script holds.

**Cost.** A statement that is being read during a restore or a move must start again, even if it lost nothing.
