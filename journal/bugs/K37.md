# K37: acknowledgements took seconds in a large catch-up

**Found by** a model, in [the runs of 20 million accounts](../harder-size.md): 3.7 s at p99 in one, and 20 s in another. Neither was traced then.

## The trace

Two outposts of three replicas, with one link of 22 minutes, showed it on one machine. All processes shared 8 cores with other work.

    meridian bench conjunction --network two.toml --shares 80,20 --accounts 20000000 --dormant 0.5 \
        --payments 40000000 --join --trouble wipe --seed 1748850311

A patched build logged each call's time from sending as well as from being due. Each column is one verified run.

| In the catch-up | 512 payments in flight | Enough for half a second |
|---|---|---|
| From due to answered: median; p99; worst, ms | 41; 7,582; 7,762 | 45; 696; 1,167 |
| Longest time with no answer at an outpost, ms | 342 | 497 |

**No replica hung.** In the first run, while waits grew to 7.8 s, no call took over 0.5 s. Answers took 30 to 55 ms while the backlog was made final, so 512 senders made 10,000 to 16,000 payments a second where 19,200 were due.
The rest queued in the benchmark, for 25 s. The earlier runs had the same 512 senders for 16,800 payments a second, which queue once answers take 30 ms. They were not repeated, so that they had this cause is an inference.

## The fix

With `--join`, senders need no connections of their own, so an open loop now has enough for answers of half a second. Without it the limit stays, for lack of open files. `slowest_call_ms` now shows how much of `ack_max_ms` was the replicas'.
This changes the benchmark and not the ledger.

**Test.** `bench.TestSlowAnswersDoNotHoldBackAJoinedLoad`.

## What is left

The target of 25 ms is still missed. Stacks that were taken when a command had run for 150 ms showed payments installing a step's sums for the accounts that they touch, or waiting for another thread to do so. That is work, on about one core for each replica where [a benchmark at 60x needs eight](../../docs/performance.md#sizing).
At real speed a link brings a sixtieth as much.

Twice in each dark phase, at 500,000 payments a second, commands also waited up to 1 s for the background work that bounds their memory. That was not seen in a catch-up.

**A wrong guess.** The collector was suspected of running without pause near the memory ceiling. It ran every one to two seconds, for under 1% of the time.
