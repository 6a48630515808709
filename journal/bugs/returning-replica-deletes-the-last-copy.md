# A replica that returned deleted the last copy of a file

**Found by** a tester, a model, from a lead by reading.

**How it showed.** A file left two bounded disks while the third replica was down. Both stores then lost part of it. The third replica started, and emptied its copy within 1.5 s, under the alarm "no more files leave the disks".

**Cause.** It deleted on the log's word that both stores had once had the file, however old that was. Installing a peer's snapshot did the same.

**Fix.** Each replica reads a file from both stores itself, and deletes it only within a minute of that. The leader's verification counts as its reading. An installed snapshot no longer takes a whole file off the disk.

We considered trusting the log's word while it is recent. That needs a clock, and a paused process applies an old command as if it were new. Looking only for the alarm would miss a store that answers, and lacks the file.

**Test.** `sim.TestAReplicaThatReturnsKeepsItsFilesUntilItHasReadBothStores`.
**Cost.** Every replica reads each archived byte once from each store, where only the leader did. Followers delete one batch later than the leader.
