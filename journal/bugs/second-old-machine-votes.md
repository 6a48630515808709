# One hello from the third release let another old machine vote

**Found by** a tester, which was a model, in [the guard against earlier releases](upgrade-placement-not-kept.md).

A replica was moved twice under the third release, and the outpost then reached format 4. Its first machine started with that release, only waited, and was stopped.
The second machine then voted, and elected a leader that lacked 20 acknowledged payments. With all three replicas back, the outpost took no payment in 20 of 34 runs.

**Cause.** A peer took the first machine's hello for a step back, and lowered its guard, although no step back is possible in format 4.

**Fix.** In format 4 an earlier release is ignored, whatever it says. That is half of [the rule which replaced the guard](old-machine-beside-an-unaware-peer.md), where the cost is.

**Test.** The cases `third after a rebooted one` of `TestOldMachineDoesNotVoteAtAnyStageOfAnUpgrade`. The tester's script holds at its full length, with `TRIGGER=stepback` too, and so does the copy that ended at the vote.
