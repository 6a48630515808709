# An `AcceptClock` that failed took effect at a later hand-over

**Found** by a tester (a model). The call reached a leader that had just lost its peers, and got `no_majority`. When that replica next led, every outpost leapt ten days.

**Cause.** The leader moved its own clock first, and proposed the command afterwards. Nothing moves a clock back.

**Fix.** The accepted time travels in the command, and the leader's clock moves as the followers' do, when that is applied. In format 4 it is in the body and not the reading, so that a
repeated key or a revoked token moves nothing. Clocks that are over an hour before the genesis can no longer be accepted.

**Test.** `TestALeapThatWasNotCommittedMovesNoClock` failed before.

**Cost.** None.
