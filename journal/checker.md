# Checking half a billion payments

A figure counts only if its run is checked, and the largest run has 483,840,000 payments in five
histories. A list of payments would take tens of gigabytes, on a machine that is also making the load.
The checker had to stream, and still say what went wrong.

All speeds here are from a 32-core AMD EPYC virtual machine that other work was sharing.

## Exactly once, without a list

| Option | Memory at 484 million (calculated) | A failure says |
|---|---|---|
| Keep every acknowledged payment | Over 15 GB | Which payment, and how |
| A 64-bit hash for each number | 3.9 GB | Which payment |
| One multiset hash for each stream | Nothing | Only that something differs |
| **A multiset hash for each 256 numbers, with a weighted sum** | 45 MB | Which payment, if it is the only one in its bucket. Otherwise the range |

Only the last was built. The first plan had two modes, a list for small runs and buckets for large
ones. That would have left the large mode almost untested. Keeping the sum of number × hash beside the
sum of hashes made the list unnecessary: where two buckets differ in one entry, the differences of the
two sums are in the ratio of its number.

A trace doesn't say which rows are retries, so `replay` first spreads its answers over files by key,
and merges each file in memory.

## Credits spent only when final

A history with no negative balance doesn't show this: an outpost could spend a credit early and be
lucky. Each answer carries the final position, which bounds what was final when that entry was
accepted. A queue of the remote credits beyond that bound would hold 145 million of them in a full
conjunction. A second reader trails through the same history in its place. It is opened only when a
debit turns out to need a remote credit, which in the funded workload is rare.

## Speed

`BenchmarkHistory` replays 4 million payments among 60,000 accounts.

| Version | Million entries a second |
|---|---|
| Parse, hash and apply in one loop | 6.5 to 6.7 |
| Touch the next 64 entries' accounts first | 8.2 to 8.8 |
| Hash each buffer on another core while the next is parsed | 10.1 to 11.3 |

The guess was that SHA-256 would dominate. The profile had it at 23%, and the two account look-ups at
48%, nearly all of it cache misses.

The export was then the limit. With one page in flight, 5 million entries took 2.6 s and 10 million took
8.1 s. With four, 10 million took 1.9 s and 20 million 4.0 s. The machine's load average was between 70
and 140 for all four, so only the direction is reliable.

## Linearizability

Porcupine's search is exponential in overlapping calls, and an outage makes up to a thousand overlap. Three
things bound it. Each account is searched alone, with its remote credits taken from the history.
Accepted payments must go in the order of their numbers. Refusals change nothing, so they are searched in
layers of at most four that overlap. (At first the rest were dropped, which left them unchecked.) A read is left
out if its span holds that of an equal read, which loses nothing: a paused replica answers hundreds at once, and
one simulator run spent ten minutes and 16 GB on their subsets. With those, 172,024 calls on 200 accounts, through 97 faults, took 0.6 s.

The cost is that the search would miss an anomaly that needs two accounts to show.

## A wrong measurement

The first run with `--leads` showed a median of 866 mission seconds to finality at the payee, and an
excess of 1,419 at the 99th percentile. The ledger was right: on a new network, Ceres's first watermark
still needs 24 minutes to arrive, whatever its lead. With the load started after that, the same run gave
7.6 and 14.9.

## A limit in steps

The search for an order of an account's calls gave up after a wall minute. One simulated run needs 67 million steps, or 14 s, and failed when the simulations
ran at low priority on a crowded machine. The same run passed alone. The limit is now 250 million steps, a little under that minute, so one seed gives one verdict.
