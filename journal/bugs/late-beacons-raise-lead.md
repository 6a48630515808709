# Beacons that had waited out a pause raised an outpost's lead

**Found by** a tester (a model). Under `--favor`, Mars was paused for an hour. It then stamped payments 31 minutes ahead, where the light time was 5.

**Cause.** A beacon was timed by when the process read it. The best of three hid a short stall, but after a pause all three were an hour old.

**Fix.** A beacon counts only if it took as long as the one before. Those that waited are read all at once, so none does. That also covers a paused receiver in front of the replicas,
which the kernel's time of arrival would not. Holding the lead to the plan's delay would have left the wrong delay in routes and estimates.

**Test.** `TestBeaconsThatWaitedOutAPauseChangeNoDelay`, which checks both ends. In the script the stamps stay 5 minutes ahead.

**Cost.** A delay that changed in a blackout is learned from the second beacon, 10 s later.

## A second stall

On a host with a load of 300, the script once showed stamps 32 minutes ahead again. That run was not traced. But a second stall, of about one beacon's spacing, between two beacons that had waited makes the later one
seem on time, and after a silence no earlier beacon outvotes it. A test that does so measured 25 minutes for 5.

**Fix.** Waiting can only make a beacon late. So one that says that the link is longer than is known counts only as the fourth in a row to be on time. Any other counts as before. It now takes four stalls in a row, each of
5 to 15 s, which is a process that really reads its link that late for 40 s.

The kernel's time of arrival, or asking whether the socket had just been empty, would cover only a replica's own socket. Neither shows a wait in the receiver, which passes datagrams on unchanged.

**Test.** `TestBeaconsThatWaitedChangeNoDelayAfterMoreStalls` is the test that was marked, with up to three stalls in a row in place of one. It failed without the fix.

**Cost.** A delay that grew in a blackout is learned from the fifth beacon that arrives, which is 30 s later than before on a healthy link. On a link that carries a tenth of its rate most beacons are lost, and a tester (a model)
put it at 8 to 16 minutes. Until then the old delay is used.
