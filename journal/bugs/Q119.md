# The storms' paging hid a read that never ends

**Found by** 11 storms of `sim.TestRandomBoundedDisks`, after which the simulator read in pages. A model wrote this. **It is open,** and is Q47 too.

**Cause.** A read begins again after each miss. If it needs more archived data than the cache holds, each try evicts what the last one fetched. Only a feed with details shortens its page.

**Test.** `sim.TestKnownIssueAReadThatNeedsMoreThanTheCacheNeverEnds` reads the whole history in one go, through a cache of 32 KiB, and is expected to fail. With 64 KiB, and 78 KB archived, the same read ended.
The storms are as they were.

**No fix was tried.** Holding a read's pages, as a command's are held, would let any reader grow the cache past the disk's bound. Every paged read could shorten its page instead, but a search or a past balance has no page to shorten.

**Also not brought back.** The storms still can't require that no replica closes. Two listed issues close one, and [training reads cold blocks](../bounded-disks.md) in the simulator.
