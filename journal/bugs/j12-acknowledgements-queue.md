# With 6 million accounts, acknowledgements queued for 40 s in a catch-up

**Found by** the model that measured growth, once, at 60x on 8 cores. Nothing was changed for it: the queue is the benchmark's, on a machine that can't take the load.

**What we ran.** `bench conjunction --accounts 6000000 --replicas 1 --payments 10000000 --dark-rate 300000 --seed 1`, with five replicas and the load on 4 cores of a busy host. We stopped it while it checked the histories, so it is not verified.

**It showed,** with an `ack_p99_ms` of 201 s. But the benchmark times a payment from when it was due, and at 60x it offers 24,000 single payments a second.

| | Payments a second |
|---|---|
| Offered | 24,000 |
| Accepted in the dark, with no catch-up | About 7,000 |
| Accepted in the catch-up, over each 5 s | 7,600 to 12,400 |
| The real peak | 400 |

So the catch-up did not slow payments. With 512 in flight for each outpost, one spent a mean of at most 0.26 s at its replica, and the longest time with no acknowledgement was 1.0 s.

**The run that settles it.** The same command with `--rate 20` offers 1,200 payments a second, which is three times the real peak. On 5 cores of a busy host it ran to its end, and was verified.
During the catch-up `ack_p99_ms` was 276 and `ack_max_ms` 693. So the queue goes when the machine can take the load.

**Nothing in a replica queues without bound.** We read each place where a payment can wait. Its token's turns and the line for memory hold it for a few seconds at most. The pools of memory, the proposer's 8,192 batches
and Raft's 32 MiB of proposals each answer `overloaded` when they are full. Only the benchmark keeps what is overdue, as it should.

**What remains** is speed. The longest gap was 545 ms, where the target is 100, as [the manual](../earlier-figures.md#growth) says of an earlier run.
