# With 15 replicas on 2 cores, an outpost can answer nothing for minutes

Still open. Nothing is lost.

**Found by** a model, while it measured [sick machines](../sick-machines.md), and put down to elections.

**How it shows.** `taskset -c 0,1 meridian bench conjunction --payments 5000000`, on a host with a load average of about 150 on 32 cores. In 7 of 8 runs, some with the changes below, the count of accepted payments stopped growing, for minutes or until we ended the run.
One that we left alone failed, with `unknown`. Each replica had about a seventh of a core.

**Cause.** The elections are real, but are not what stops it. A starved leader takes over 5 s to answer a batch of 4,000, or a second to answer a probe, and the Go client gives the attempt up and sends it again.
The leader keeps both, since a call can't be taken back once it is in the log. The second is a replay, whose keys are looked up on disk. So the queue fills with work that nobody waits for, each answer comes later than its caller's patience,
and all else is turned away as `overloaded`. A stalled leader applied about 1.3 commands a second, with 25 waiting. The collector was not the cause: it had run 34 times.

**What we tried.**

| Change | Result |
|---|---|
| Followers wait 3 s for a silent leader, in place of 0.4 | No election, and the same stall. Undone |
| A call that was twice in doubt stays with a replica for twice as long as its last attempt took | It ends a call's bouncing between two slow stand-ins, but all four real runs stalled. Undone |

**What is left to try.** Let a retry join its original while that is queued, or admit by the time that the queue will take and not by its 200,000 rows, which are a tenth of a second on a sound machine and most of a minute here.
Both change the path of every payment, and there was no time to test and time that.

**Test.** `sim.TestKnownIssueRetriesOfOneBatchFillAStarvedLeadersQueue` shows the part that doesn't depend on the host. No test shows the whole, which needs a busy host and comes by chance.
