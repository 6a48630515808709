# A feed of the history skipped entries after a restore

**Found by** a model that tested restores.

**How it showed.** `history --follow` had printed three entries that a restore then lost. It went on from the next position, and never printed the three that took their places.

**Cause.** Readers resumed by position alone.

**Fix.** Each page has a mark of the history before it, and one up to its end: a hash of each stream's last id. The Go client and the server's stream compare
them from page to page, and end with `history_changed` if they differ or the history has become shorter. The command then gives no position to resume at.

Comparing only the last entry's id is not enough, since a new entry can fill a lost one's place further back. The history's own hash would
cost a replay for every page. A mark in the request would be refused by replicas of the last release during an upgrade.

**Tests.** `client.TestAHistoryThatChangesUnderAReaderIsAnError` and `sim.TestAPagesMarkChangesOnlyIfARestoreLosesWhatCameBefore`.

**Cost.** 18 bytes a page. A new run of the command with `--since` has no earlier page to compare with, so its advice says to start again after a restore.
