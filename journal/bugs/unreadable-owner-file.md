# A bad sector in `data/owner` kept a replica from starting

**Found by** a tester, which was a model, by making reads of that file fail with `EIO`. The replica exited at every start, although `owner.copy` was sound.

**Cause.** The check passed over a copy that was missing or failed its checksum, and returned any other error.

**Fix.** A copy that can't be read counts as damaged, and is written again. The scrub now [reads both](n20-j27-scrub.md).

**Test.** `TestEitherMarkWillDoIfTheOtherCannotBeRead`. **Cost.** None.
