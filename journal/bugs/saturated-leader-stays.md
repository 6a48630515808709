# A leader whose uplink was full of large batches was never named, and didn't hand over

**Found by** a tester, which was a model. With a card of 20 Mbit/s at the leader and two gateways sending batches, a shop waited 647 ms for each payment, and nothing was called sick.

**Cause.** Health measured the heartbeats' round trips and TCP's resends. The kernel shares a card among connections, so heartbeats passed the queue, which was in the entries' own connection.

**Fix.** A path's round trip now includes the time that the kernel's unsent entries will take at the rate that it has measured. That counts only if it is seen in two rounds running, and not while the follower
holds the bytes up by not reading. So bursts on a good network and busy followers add nothing. It goes into a figure that the last release reads too.

We did not take the suggested time from an append to its acknowledgement. That also holds the followers' disks and processors, and would have blamed the leader for any overload.

In the script the leader now hands over, and the shop's median wait is 4 ms. A follower with the same card is not named, though [one with a narrower card is](j30-slow-follower-not-named.md).

**Tests.** `health.TestOnlyALastingBacklogInTheNetworkIsAWait`, `tcp.TestASlowNetworkShowsAsABacklog` for the sum, and `tcp.TestTheKernelTellsOfBytesThatWait` for the kernel's figures. Other systems than Linux don't give them.

The last two were one test, which paced a loopback socket and waited for a backlog of 50 ms. It failed on a quiet host. Pacing leaves nothing in flight, so the kernel measured about 1 GB a second,
and the test had passed only when the host stalled. No test in the repository now puts a real slow card before the kernel: the tester's script does that with `tc`, as root.

**Cost.** Only a leader has such a queue. If every machine's network is too slow for the load, each leader is named in turn, and hands over in vain after 30 s, then 2 minutes and then every 8.
