# A backlog of openings with long names took 1.4 GiB

**Found by** a tester, which was a model. Earth opened 590,000 accounts with long, similar names while Mars was dark. Mars peaked at 981 and 1,462 MiB as it caught up, against the promised 512.

**Cause.** A step was bounded in entries and in compressed bytes, and such names compress to almost nothing. Every name of a step stayed decoded, was copied for the accounts, and then waited in pages for the disk.

**Fix.** From format 6 on, a step stops taking a stream in once it has kept that stream's share of 8 MiB of memos, give or take a piece. The rest is parked on disk, and the next step follows at once.
The bound is a constant, not a share of the memory budget, because every replica must take in the same entries. Entries behind a gap are reported with no long memos at all, since only their amounts are read.
The tester's case then peaked at 443 MiB, in one run. With short names it had taken 440.

**Test.** `streamstore.TestAnOfferEndsOnceItKeepsManyBytesOfMemos`.

**Cost.** Such a backlog takes more steps, and its pieces are written to disk once more. Payments count nothing against the bound.
