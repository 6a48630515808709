# A cursor from before format 4 is refused for good after a restore that forgets an earlier one

Ended for this release's cursors, [which always carry their cuts](../one-release-back.md). A model that tested the operator's tools showed it across an upgrade.

[The fix](cursor-refused-after-second-restore.md) puts the cuts that a cursor has seen into the cursor, from format 4 on. An older cursor names only an incarnation.
Once every outpost has forgotten that incarnation, nothing says where its stream left the one that survives. Resuming would be a guess that can skip entries, so the
cursor is refused, and the reader starts again from a position.

## Why no fix exists

Take a backup of Mars with 10 entries, and a cursor that has seen 10 after a restore. In one history that restore kept all 10. In another it kept 8, and the reader saw two new entries with the numbers 9 and 10.
The cursor is the same in both, since a closing's name is random. Every outpost is then restored from backups older than that restore, which are the same in both too.
Resuming at 11 skips two entries in the second history. Resuming any earlier gives final entries twice in the first. A feed promises each exactly once, so only a refusal is right in both.

A feed can now say what is `taken_back`, so we looked again: it could take back everything, and begin anew. But the forgotten restore may have cut any stream anywhere, so everything means from the openings on, and a cursor doesn't record where its feed began.
A till that began at entry 9 would be given entries 1 to 8, which it never had and can't undo, and would count them. One that began at entry 1 has the same cursor, and needs them. Tills of the last release don't read `taken_back` at all.

The script's cursor comes from this release in the middle of an upgrade. It could carry the cuts, but a replica of the last release [would then refuse it](cursor-refused-by-old-release.md), which needs only a failover.

`query.TestAnOldCursorIsRefusedOnlyIfItsRestoreIsForgotten` holds the refusal.
