# A feed that was killed in its first page skipped those credits

**Found by** a model that tested the command line.

**How it showed.** A till was killed while it read its first page. The credits became final, and the restarted feed began at a later "now". After a power cut, the synced cursor also outlived output that was not synced.

**Cause.** No cursor existed before the first page, in the API, the Go client or the command. Only the cursor was synced.

**Fix.** A page that was asked for without a cursor has `start_cursor`, and the Go client yields that first, as an empty page. The command syncs its output, if that is a file, and then saves the cursor and syncs its folder.
Saving a position for the start would have needed no new field, but a restore can move positions, and other clients would have kept the bug.

**Test.** `cli.TestAFeedsCursorIsNeverAheadOfItsOutput`.

**Cost.** Two more syncs for each page. A pipe can't say what its reader has handled, and draining it would not help a reader with a buffer, so the guide says to use a file or the API.
