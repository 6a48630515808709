# An old salvage gave an acknowledged payment's id to another

The manual admitted this, and a model that tested restores showed it on real processes. The second release backed up a deposed leader's disk, and the restore kept its uncommitted payment under an id that the other two had given out.

## Cause

That release marked all that it salvaged as committed, and its backups don't say whether they were salvaged.

## Fix

A backup with no checksum has a tail: all that follows the ninth step from its end, or its snapshot if that is later. Those entries keep their ids if a peer has them, and are otherwise remade.

A leader proposes a step only once the last one has been applied or has failed, and a failure means that it has lost the lead. So an uncommitted end has one step, or one for each lead that was won and lost with nothing committed. Eight leaves room for that. Taking all since the snapshot would need no such argument, but could put millions of entries in the small state.

## Tests

`folder.TestABackupWithNoChecksumHasATail` failed without the fix.

## Cost

An ordinary backup of those releases loses the ids, though not the payments or keys, of its last few seconds of payments that reached no peer. Its restore then waits for format 4 everywhere.
