# A leader on a narrow network tried to hand over for ever

**Found by** a model, with the simulator's new [faults between replicas](../../internal/lab/sim/peers_test.go). It was not shown on real processes.

**How it showed.** The leader's connections carried 10 KiB/s. It was named as sick, and began a hand-over every second. None ended, and a batch waited over 15 s while two well replicas stood by.

**Cause.** A successor must have the leader's whole log, and a hand-over is given up after a second. More than a second's worth was queued, and proposals filled the queue again between attempts.

**Fix.** If a hand-over has just failed in this way, the leader's own round trips are what is slow, and a majority without it is ready, it steps down as one whose entries reach nobody does. That needs nothing of its network.
It counts as a hand-over, so if every machine is as narrow, the same pauses of 30 s to 8 minutes apply.

**A wrong first guess.** 24 of the first 100 seeds failed. Most were the simulator's fault: its transport didn't tell of its backlog, as the real one does, so the leader was never named. With that mended, one of 25 still failed, and was this.

**Test.** `sim.TestALeaderThatCannotSendItsLogInTimeIsReplaced` fails without the fix.

**Cost.** The payments that were queued at that leader get `unknown`, and are retried.

## The new storms

`TestFaultsBetweenReplicas` adds loss by size, narrow and slow connections, cuts between followers and bad sectors after a reboot to the usual storm. `TestAWellMajorityServes` leaves each of the first four in place
until batches have been answered. Both have seeds of their own, a tenth as many as the others. Every storm already ended with each replica in turn voting and holding the whole history. These two also require that of all at one moment, under one leader.
