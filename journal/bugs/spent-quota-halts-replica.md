# A spent disk quota halted a replica that a full disk would not have

**Found by** a model, as a lead from reading `writePlacements`.

**How it showed.** A replica whose user had spent its quota exited when a peer rebooted, and the peer then waited for it. One with a full disk stays up.

**Cause.** Four places go on after a write that finds no room: storing placements, marking the data's owner, saving a snapshot and fetching one. All four knew `ENOSPC` and not `EDQUOT`.

**Fix.** `disk.NoRoom` knows both, and all four use it.

**Test.** `TestPeerWithAFullDiskStillKeepsAPlacement` runs with each error, and failed with the second. No real quota was tried.

**Cost.** None. The free space that a replica reports is still the file system's, so a user's quota gives no early alarm.
