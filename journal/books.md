# The books, and one feed

A model did this work and wrote it up. Options without figures were judged by reasoning.

A bank's month-end took a call for each account, 45 s for 21,000. Its feeds took a stream for each, and a busy account's past balance read nearly every block since the last set of all balances.

Figures are from `BenchmarkBooks` at 86b41089, three runs on 32 cores. Other tenants took much of the processor in the first and the third. They are in [earlier figures](earlier-figures.md#a-banks-books).

## Entries

| Option | Outcome |
|---|---|
| One account after another, by the index | Rejected: each block would be decoded once for every account in it |
| Group by account in the replica | Rejected: in bounded memory it takes a pass over the period for every few thousand accounts |
| **Sweep the streams once, in order of time** | Chosen. The command line sorts by account in a temporary file, and checks that each account's entries lead to its closing balance |

A sweep reads every outpost's entries, so a small bank in a large network pays for all of them. A real month at the reference peak has a billion, and was not timed.
An order of time needs 12 bytes for each account in the command line.

The first feed left out entries beyond a gap, so live payments waited hours for a backlog. Jumping past the gap, as one account's feed does, would hide the entries inside it until they are final.
So the cursor lists up to 32 runs that it has given.

## Balances of many accounts

A tally starts from the nearer of the last stored set and the present, and adds the entries between. It has up to 524,288 accounts and serves all their pages.
A page does a fifth of a second of that work at most, since a client leaves a call that is silent for 5 s.

## Keys

The key store finds an entry by its key. A second record there for each entry would cost a random read for each row of the feed.
So banks' keys also go into a log in the entries' order, which costs 19 bytes for a UUID. Doing that for every account would pass the limit of 32 bytes a payment, so only banks' accounts have it.

## A past balance

[The earlier design](history-pages.md) put sampled balances at every stored point. Balances are not at hand inside a step, so a sample is taken between two steps instead.
It costs 0.125 bytes a payment at most, and about 1% of the finalizer's processor time in a profile on a busy host.

| Median ms, with 2.86 million accounts and 6 million payments | Without samples | With them |
|---|---|---|
| The busiest account | 69, 66, 79 | 3.7, 4.0, 4.3 |
| The 100th | 29, 23, 43 | 10.5, 10.0, 9.8 |
| The 10,000th | 4.9, 5.2, 7.9 | 5.0, 6.1, 6.4 |

Without samples the time grows with the history, up to 32 entries for each account. With them it should not, but 20 million accounts were not timed.

**An account of middle rank misses the 5 ms.** One entry in 146 is sampled, and each of that account's lies in a block of its own. So it decodes 100 to 150 blocks, 12 at a time, and a replica there had 6 threads.
Sampling four times as often should bring it near 5 ms, for 0.4 bytes more of the 6 that a payment may take. That was not tried. History from before format 5 has no samples.

## The feed's speed

A reader can ask for a page only once it has the last. So the times add up, and on a busy host they were, in ns for each entry: 520 to sweep, 410 to convert, 320 to encode and 760 to receive and decode.
That gave 393,000 to 610,000 a second, around the target of 500,000. Converting and decoding now run in four parts. With that, in three runs each in turns, the feed went from 515, 516 and 502 thousand to 540, 523 and 579. On 16 cores beside another benchmark its median was 437, and its worst 370.
Quicker cells took `--by-account` from 3.4, 2.5 and 2.6 s to 1.8, 1.8 and 1.7. Between the same two commits the 100th busiest account's past balance went from about 5.4 ms to 6.8, which we did not trace.

The gains from fewer allocations, from writing JSON field by field, and from finding a cut without its hash were not timed by themselves.

Other reads by staff get 40,000 entries a second while others call. These get a twenty-fifth of that charge. Beside 100 such readers on one gateway's token, another's payments went from 2.5 to 6.4 ms at p99, in one run.

## A review of the rules for freezes and restores

Another model wrote this. On real processes an operator's freeze outlasted the bank's own on top of it, and a restart of every replica.
The checker now has the rule, and simulated banks and operators freeze and unfreeze through faults. A ledger that marked every bank's freeze as its own failed that test.

An opening with no number matches every bank's, so `possible_duplicate` listed other banks' ids. It now lists the bank's own among the newest ten.
Reading them all would cost a batch its rows times its matches. So with more than ten it gives no count, and refuses even if it lists none, which tells the bank that such openings exist.
