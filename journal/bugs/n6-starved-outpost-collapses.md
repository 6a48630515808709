# With 15 replicas on 2 cores, an outpost can answer nothing for minutes

Nothing is lost. It has [since been fixed](../failures-at-peak.md#a-starved-outpost), and what follows is from before that.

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

**A way to show it that doesn't come by chance.** Run `meridian bench capacity --outposts 1 --accounts 6000 --clients 40`. After 3 s, put its three replicas on one core, and stop them with SIGSTOP for 50 ms in every 53.
The unchanged code then answered nothing for 50 s. The same replicas answered about 8,000 payments a second to `--clients 2`, so it is a collapse and not a lack of capacity. Without the stops, the first command above no longer stalled on two cores, even beside 12 busy loops.

**A third attempt,** in three steps, each on top of the last and each run once or twice under those stops. All were undone.

| Change | Payments answered in 50 s |
|---|---|
| A retry of a large batch waits for its original, and gets that answer as a replay. This turns the marked test | 0 to 12,000 |
| A call that was twice in doubt stays with a replica for twice as long | 16,000 |
| New calls are turned away once a large batch has waited a second, and the client pauses for as long as its attempt took | 4,000 |

So the copies in the queue are only a part of the cause. A trace of the client's attempts showed the rest. It gives most of them up after a second or two, because a probe is late, and sends 4,000 rows again, often to a follower that decodes and forwards them.
In the last step 1,500 attempts were turned away and 700 given up, and one was answered. We take it that reading them used all the time that the replicas had, but did not profile them.

**What is left to try.** One limit on the rows that a client has under way, shared by all its calls, which shrinks when attempts fail. That changes every failover too, and would not bind other clients.
A retry that shares its original's answer also has a flaw: its `final_position` can be below one that a follower has shown meanwhile.

**Test.** `sim.TestKnownIssueRetriesOfOneBatchFillAStarvedLeadersQueue` shows the part that doesn't depend on the host. No test in the repository shows the whole.
