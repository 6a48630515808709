# The archive was not asked after a restore

A model found this by reading, a second showed it, and a third fixed it. After a restore, one flipped bit in the vault made an old file unreadable, though the archive had it.

**Cause.** A replica asked the archive only for files that its snapshot marks as archived, and the vault's snapshot can be older than that mark.

**Fix.** The archive is asked last for any cold file, and for any damaged file that is being mended. Its objects are named by their sums, so it can give no wrong bytes.

**Test.** `sim.TestTheArchiveIsAskedForAFileThatIsNotKnownToBeThere`.

**Cost.** Two more calls for an extent that no other copy has.
