# One corrupt datagram logged "upgrade this outpost"

**Found by** the project's own notes, which a model wrote.

**Cause.** Nothing authenticates a datagram of an unknown version, and the first one was logged. A flipped bit in the first byte was enough.

**Fix.** The warning needs 8 such datagrams with no authentic one between them. Each is still counted.

**Test.** `TestOnlyARunOfUnknownVersionsAsksForAnUpgrade` in `link`, which failed before.

**Cost.** None.
