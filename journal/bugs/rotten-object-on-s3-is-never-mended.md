# A rotten object on an S3 server was never mended

A model that tested operators' tools found this on SeaweedFS, and another model fixed it. The server checks its own sums, so it fails the read of a rotten object. The leader's read-back stopped there for good, and a restore refused.

**Cause.** Only wrong bytes or a missing object counted as damage. Any other error was the store's.

**Fix.** A store's `Get` tells the two apart, so every reader gains. An object is damaged if its read fails four times with a 500, a cut answer or an I/O error, and the marker can be read after each.
Throttling, a proxy's page and a time-out never count.

**Tests.** `vault.TestAnObjectThatAloneCantBeReadIsDamaged` and `vault.TestABadSectorOfAShareIsDamage`.

**Cost.** Such a read takes some seconds to fail. A proxy that cuts every large answer looks like rot, so the leader sends those objects again.
