# An edit of a network file from before a move was ignored

**Found by** a model that tested the roster, by reading.

**How it showed.** After a move, the other outposts' files still have the old site, and the roster overrides it. An operator who changed that outpost's address in such a file was told in the log that the replica had taken it up.

**Cause.** Nothing told an edited file from one that was merely old, which must go on working.

**Fix.** A replica notes the file's site when it learns of the move. A file that changes that site under the same edition is refused like any other bad file: a running replica keeps its addresses and is named as sick, and a stopped one says why it can't start.

**Wrong guess.** Using the edit. The rest of that site is still the destroyed one's, so the replica would send to its addresses or over its links.

**Tests.** `folder.TestAnEditThatAMoveWouldOverrideIsRefused` replaces the marked test, which asked for the edit to be used. `cli.TestTheOldSiteOfAMovedOutpostStopsOnceItCanBeReached` makes such an edit on real processes.

**Cost.** One small file in a replica's folder. An edit that was made before a replica of this release learned of the move counts as older than the move.
