# A replica exited at every start while /dev/shm was full

**Found by** a tester, which was a model, from reading. We showed it with three real replicas and a full `tmpfs`: the outpost took no payment.

**Cause.** An empty witness file takes no room, so it opened. The first record then failed, which halts a replica as any failed write does.

**Fix.** Opening a witness takes its page. If there is none, the replica does without a witness and logs that, as it already did when another process had it. That start and the next count as reboots.
Nothing is lost by it: the file was empty, so there is no record to go stale.

**Test.** `witness.TestOpenTakesTheRoomForARecord` fails without the fix. No test in the repository fills a `tmpfs`; the three real replicas now serve.

**Cost.** None.
