# Beacons that had waited out a pause raised an outpost's lead

**Found by** a tester (a model). Under `--favor`, Mars was paused for an hour. It then stamped payments 31 minutes ahead, where the light time was 5.

**Cause.** A beacon was timed by when the process read it. The best of three hid a short stall, but after a pause all three were an hour old.

**Fix.** A beacon counts only if it took as long as the one before. Those that waited are read all at once, so none does. That also covers a paused receiver in front of the replicas,
which the kernel's time of arrival would not. Holding the lead to the plan's delay would have left the wrong delay in routes and estimates.

**Test.** `TestBeaconsThatWaitedOutAPauseChangeNoDelay`, which checks both ends. In the script the stamps stay 5 minutes ahead.

**Cost.** A delay that changed in a blackout is learned from the second beacon, 10 s later.

**Still open.** On a host with a load of 300, the script once showed stamps 32 minutes ahead again, and the lead came back after 8 minutes. The run was not traced. The likely cause is a second stall, of about
one beacon's spacing, between two beacons that had waited. The later one then seems on time, and after a silence no earlier beacon outvotes it. `TestKnownIssueABeaconThatWaitedCountsAfterASecondStall` does that, with a pause of 20 minutes.
Asking for several on time in a row should cure it. That changes when every link learns its delay, and there was no time left to test it.
