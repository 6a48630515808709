# A vouch that took effect was called rejected

**Found by** a model, when `cli.TestRunbookOneDeadDiskAndAPowerCut` failed once on a busy host. The replica's disk took 0.9 s over the vouch, which got `rejected` and took effect all the same.

**Cause.** A replica whose log is stuck sends its callers away with the outcome unknown. The service turned every error of a vouch into `rejected`.

**Fix.** A vouch waits for its disk as long as its caller does, since no other replica could take it. If it is cut short, it is `unknown`.

**Test.** `service.TestAVouchThatMayYetTakeEffectIsNotRejected` fails without the second part. `replica.TestAVouchOutwaitsALoopThatSendsOtherCallersAway` holds a real replica's Raft loop, and fails without the first.
We also showed that on real processes, with `strace` holding each sync for 1.5 s.

**Cost.** None.
