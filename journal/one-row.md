# One row for each account

A model wrote this entry. Figures marked "busy" are from 6 cores of an overloaded Xeon, and are only a guide. All others are from a machine of 32 EPYC cores that ran nothing else.

## The problem

With three million accounts paid in the dark, Mars took 1.9 times the floor to catch up, and acknowledgements took 166 to 365 ms at p99. With 20 million accounts a new credit waited 700 s beyond light time.
[Small steps](catch-up-small-steps.md) had moved the work about on the apply loop, and gained nothing. Four things were wrong.

- Advised and arrived credits took 48 and 32 bytes an account, so most lay in a scratch file, behind one lock.
- A step summed its entries by account in hash tables, wrote a flow of 56 bytes for each, and hashed each row twice to install it.
- Advices, their end, arrived credits and a snapshot's cut all worked account by account on the apply loop.
- A new credit had to wait for a round of the whole advice.

## The design

| Part | Now |
|---|---|
| The row | 56 bytes for every account, found by arithmetic where numbers are dense. Its advised total takes 12 more and its arrived credits 8, in pages by number that exist only where some account has them. It is saved with all of those, and only if it changed |
| A step's sums | Each debit and credit is a move of 8 bytes, listed straight into one of 1,024 shards. Moves are added to the row in place. Only a shard that busy accounts have made long is summed first |
| The digest | A row's hash is linear in its words, so a move's effect on it needs no row. The row's check is a parity, which a move updates from the words that it changes |
| Advices and arrived credits | The step's work reads the chunks and drops what is no news. The rest reaches the rows with the moves, a step later than before |
| The end of advices | The next step's work judges them and builds the pages that are left. The apply loop swaps pointers |
| A snapshot's cut | It doesn't wait for the step to reach the rows. Shards that are installed after the cut are written into the frozen copy too |
| New credits | A recent advice, with a base a few minutes old, goes beside a large one |

### Why moves still wait for their step

The plan was to sum in place during the step's work, with one writer for each running total, and to have no installing at all. The trial of that took 28 to 39 ns an entry for each half (busy), against 171 to 223 for the old code.
It was not built, for three reasons. These are arithmetic, and not measurements.

- One writer for each total takes six words: what this outpost and what others have paid in, what was paid out, the final money in and out, and the final credits. With the opening, the name and an advised total that is 76 to 82 bytes, before any tag for the step. The rule allows 76.
- A payment needs its payer's final credits as of the last step, while the finalizer is changing them. That takes a lock or a second copy on every payment.
- The trial left out what any design must pay for each row: marking it for the next checkpoint, and keeping its old value for the current one. Those were a third of the time of adding a move (busy).

So the moves are the tagged delta, kept apart from the rows. The price is the listing, a pass for the digest and a pass for overdrafts. All three were 170 ns an entry (busy), and adding the moves 200, against 515 for the old code in all.
**That is about three times the trial's floor.**

## Each stage by itself

    go test ./internal/ledger -run - -bench Return -benchtime 1x -wages 3000000 -entries 17000000
    go test ./internal/ledger -run - -bench Return -benchtime 1x -accounts 20000000 -entries 20000000

This is Mars's ledger alone, on 12 cores, beside ten payments a millisecond. The builds took turns, three times each. They are d6e2971a, d669798b, 26079858 and d3a68c0a, which were landed as 14d62e70, 099e6b00 and b463c99c.
The third and fourth have the bug that is described below.

| Three million wages | Before | No scratch file | Moves in place | Credits off the loop |
|---|---|---|---|---|
| Wall ns an entry | 373, 367, 359 | 181, 187, 170 | 153, 174, 168 | 157, 152, 148 |
| CPU ns an entry | 990, 946, 921 | 773, 801, 743 | 744, 802, 757 | 754, 724, 741 |
| A step's time on the loop, ms: p90 | 69, 70, 72 | 15, 14, 16 | 9, 12, 14 | 1.3, 1.2, 3.8 |
| The longest | 300, 239, 299 | 45, 35, 47 | 32, 34, 33 | 7, 9, 10 |
| The longest command of payments | 22, 16, 14 | 10, 11, 11 | 23, 23, 25 | 34, 34, 16 |
| Heap at the end, MiB | 415, 397, 404 | 468, 458, 428 | 335, 344, 337 | 305, 343, 350 |

| 20 million accounts | Before | No scratch file | Moves in place | Credits off the loop |
|---|---|---|---|---|
| Wall ns an entry | 151, 145, 139 | 129, 131, 127 | 156, 153, 171 | 117, 117, 120 |
| CPU ns an entry | 1,018, 969, 940 | 944, 958, 913 | 743, 724, 767 | 792, 777, 810 |
| A step's time on the loop, ms: p90 | 20, 18, 16 | 11, 10, 10 | 17, 17, 18 | 0.5, 0.5, 0.7 |
| The longest | 50, 39, 41 | 24, 20, 16 | 40, 40, 36 | 8, 8, 8 |
| The longest command of payments | 20, 20, 18 | 18, 24, 18 | 21, 24, 22 | 25, 33, 31 |
| Heap at the end, MiB | 1,414, 1,421, 1,423 | 1,426, 1,414, 1,417 | 1,351, 1,342, 1,319 | 1,357, 1,349, 1,362 |

Moves in place made wall time worse until the advices followed: a chunk's accounts lie in every shard, so the loop installed all of them by itself.
They also made the worst payments slower. The causes of the longest commands were found with the thread's own CPU time, and mended after those runs.

| Cause | Cure | The worst command's CPU, ms (busy) |
|---|---|---|
| Small outposts all have low numbers, and busy accounts have most moves, so a few shards had 25,000 each | The home shifts the shard, and long shards are summed by account | 11 became 3.3 |
| After a cut, the first to mark a row in each page of two new bitmaps took a page fault | The bitmaps are made and touched in the background | 12 became 2.8. The first cut after a start still takes 10 |
| A cut counted every changed row, and copied the step's pieces | A sample, and encoding in the background | 8 became under 2 |
| With credit on arrival, credits beyond an advice were added on the loop | They go with the moves | 22 became 4 |

## The whole catch-up

All these runs verified. The later build also has other work of the same day, such as sheaves and several deliveries in flight, so **the gain in the catch-up is not this change's alone**. There was time for only two pairs, taken in turns.

    meridian bench conjunction --wages 3000000 --payments 20000000 --replicas 1 --outposts 4

| | Target | 1612f7d8 | 3cf3c7c1 | The same, with `--credit on-arrival` |
|---|---|---|---|---|
| CPU seconds that the host withheld | | 24, 6 | 4, 190 | 81 |
| Over the floor | 1.2 | 1.92, 1.95 | **1.51, 1.35** | **1.46** |
| `ack_p99_ms` | 15 | 247, 207 | 7.3, 8.5 | **15.7** |
| `ack_max_ms` | 100 | 731, 519 | 47, 47 | 72 |
| `credits_excess_p99_s` | 180 | 689, 612 | 97, 94 | 136 |
| `credits_s` | 1,500 | 1,563, 1,575 | **1,573, 1,560** | **1,759** |
| Commands' time beyond 2 ms, as a share | | 0.287, 0.271 | 0.003, 0.004 | 0.013 |
| Largest replica, MiB | 690 | 666, 669 | 663, 666 | 660 |
| Million payments a second in the dark | | 2.72, 3.18 | 3.37, 2.44 | 2.83 |
| `restart_s` | | 1.39, 1.34 | **1.54, 1.72** | 1.51 |
| `capacity --outposts 1 --payments 10000000`, million a second | | 1.34, 1.33 | 1.34, 1.38 | |

Restarts were slower in both pairs, and we did not trace why. Mars now waits for its link for 0.2 to 0.3 of the catch-up, and works for 0.13 to 0.15.

Two single runs came earlier, with the design as of 9bea6826 and without sheaves. The wages took 1.74 times the floor, with a p99 of 42 ms, on a host that withheld 276 s.
`--accounts 20000000 --replicas 1 --payments 100000000` took **1.30** times, with a p99 of **33 ms**, `credits_excess_p99_s` of 135, a restart of 2.5 s and 1,912 MiB. The rule allows 1,918.

Two small runs on a busy host verified too, and say nothing of speed. One had a million scattered accounts with `--habits wages`. The other had 600,000 wages with credit on arrival and three replicas, and both ends' leaders killed.

## New credits

Mars's word that it has an advice takes 46 minutes to shorten the next one. Meanwhile a lit link gives advices 2%, so a round of a million accounts took about 20 minutes, and each new credit waited for its turn in one.
A larger share would come out of the backlog's. But a chunk's totals can always be spent, whatever its base. So the author also writes an advice whose base is two minutes
older than the time between whole rounds, which lists a few thousand accounts. Links keep it apart. No rule of the receiver changed.

## How it was checked

The simulator's tests of advices and of credit on arrival ran in format 6, before and after b463c99c. Their 236,867 digests were the same. That run left out the tests that need the tag `long`, which later passed 24 seeds in format 7.

**One bug got as far as the simulator.** Finishing an installation skipped the shards that had no moves, without marking them. A checkpoint that was saved two steps late then found later moves in that space, and added them again.
`money.TestALateCheckpointInstallsNothingTwice` fails without the fix.

### The review

Another model read the code and ran it on real processes.

**It found one bug, by reading.** A cut assumed that nobody was installing. But nothing waits for the spare thread that a step wakes, so that thread can first run once the next step is in effect.
A shard that was half installed at the cut then missed the frozen credits, and the replica stopped with "an account's credits have changed in memory". By the code, a shard could also be left out of the snapshot unnoticed.
The simulator has no spare threads, and the test of checkpoints beside an installer had been changed to start it after the cut. A cut now waits for the shards that are under way.
`money.TestACheckpointIsWholeThoughAThreadIsInstalling` failed 20 times of 20 before, and passed 20 after.

These held, with 40,000 or 80,000 wages to half dense and half scattered numbers, while their payees spent. In each run `verify` passed, and about 110 balances matched sums that were kept outside.

| Network | What happened in the catch-ups |
|---|---|
| 09e19816 and the new program as fellow replicas and as neighbours. Eight runs: four with each rule of credit, and one with the race detector | Dated payments, killed followers and leaders, and in six runs each program opening the other's data. In five, Mars rose to format 7 in mid catch-up, and two of those showed an advice in force across the rise |
| All new, with the race detector | A hold on advised money, a join, both changes of the rule of credit, two killed replicas, and a restore of Mars from before the wages |

After a second, short blackout on a link of 12 kbit/s, the last account got no advice before its entries came. A network of only 09e19816 did the same.

Totals beyond 64 bits and false advices were checked only by reading and by the existing tests. `sim.TestRecentAdvicesCountEachCreditOnceThroughRestarts` is new, since no simulated advice had been large enough to have a recent one.

## What is left

[A later entry](catch-up-floors.md) deals with the openings, the wait for a shard and the 80 bytes.

- **These still work account by account on the apply loop:** other outposts' openings, withdrawing advices in a closing, and a chunk's news for accounts that have later credits or a withdrawn advice. So does all of a step before format 7.
- A command waits for a shard for each account that it names, at 30 to 150 µs each. A batch of thousands that comes straight after a step does much of that step's installing.
- An author's totals are still written whole in each snapshot, and a receiver's are all checked in each.
- With an advice and arrived credits an account takes 80 bytes, and with later credits 104. An author takes 72, or 76 beyond 32 bits, and the chunks besides.
- A high word that is wrong shows in the digest a step later. Damage to a row that only moves touch is found by a read or the next snapshot, and no longer by the digest.
