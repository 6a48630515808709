# A cursor from before format 4 is refused for good after a restore that forgets an earlier one

Still open. A model that tested the operator's tools showed it across an upgrade.

[The fix](cursor-refused-after-second-restore.md) puts the cuts that a cursor has seen into the cursor, from format 4 on. An older cursor names only an incarnation.
Once every outpost has forgotten that incarnation, nothing says where its stream left the one that survives. Resuming would be a guess that can skip entries, so the
cursor is refused, and the reader starts again from a position.

The script `upgrade/old-cursor-refused-after-forgotten-restore` is expected to fail.
