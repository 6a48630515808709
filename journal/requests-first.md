# Requests ahead of background work

A model wrote this, and the code that it describes. The target is not met, and the design is not in the product.

In a catch-up the p99 of an acknowledgement is 65 to 184 ms, and the target is 20. Prototypes outside the repository, on 8 cores, had reached 18 to 20 ms in their best runs.
They gave Go more threads than cores, so that one polls the sockets. They also gave requests short kernel slices, and the long computations `SCHED_BATCH`.

Commit e1d7c3e builds both, and 02d9dd5 takes them out. These are two runs in turns of `conjunction --outposts 4 --payments 2000000 --rate 20`, with 12 replicas on five cores of a busy host.

| | Median, ms | p99, ms | `catchup_s` |
|---|---|---|---|
| Without | 4.8, 5.1 | 98, 74 | 1,628, 1,638 |
| With both | 75, 138 | 357, 430 | 1,769, 1,685 |

We did not find the cause. One guess is that a thread which gives way keeps one of Go's processors, or a lock, while it waits for a core. On a quiet host the design also added 2% to 9% to `steady`'s median.
Three catch-ups on that host gave no figure, because we had allowed each too little time. So it is not known whether the design helps where cores are spare, nor what each half does alone.
