# Bounds in bytes

## The problem

Caches, steps and queues were sized in entries of 56 bytes, and a memo can add 560. Tokens were a map,
which each snapshot copied and wrote as JSON, and each page of a list copied and sorted twice.

`BenchmarkLongMemos` sends two million memos of 140 characters into a blackout and then ends it.
`BenchmarkManyTokens` issues 300,000 tokens and lists them. Each ran once on 8 cores of a busy machine.
The first release's slowest payment was made with the senders' token, and the later one with its own.

| Peak MiB, and the slowest other payment in ms | First release | Now |
|---|---|---|
| Random memos, at home | 1,542 and 2,274 | 438 and 442 |
| at the far end | 776 and 118 | 437 and 22 |
| Memos that differ only in digits, at home | 968 and 344 | 433 and 46 |
| at the far end | 688 and 145 | 435 and 32 |
| Tokens | 678 and 898 | 292 and 110 |

The collector aims at 416 MiB, so the peaks with memos show that goal. The live heap was at most 282 MiB.

## Steps

A budget in bytes for each step was the obvious fix, and was not built. It would change what a command
does, so it would wait for format 2, and a piece's decoded size is known only after decoding it. It turned
out that nothing needs a payment's memo once its block is hashed and stored. So a step reports copies without
long memos, decodes 16 MiB at a time, and seals as it goes. Replicas of different releases still take in the same entries.

The block cache, the unsealed blocks, and one turn of sealing or training are counted in bytes, with the same
room as before for ordinary entries. A row in a page has its own copy of its memo, where it kept its whole block's alive.

## Tokens

| Option | Why not, or why |
|---|---|
| Keep the map, and write it in binary | The copy for each snapshot and the sort for each page remain |
| Keep them on disk, with the keys | Every call checks for a revocation |
| 8,192 buckets of encoded records, replaced on each change | Chosen. Reads need no lock, a snapshot copies pointers, and a list is in order already |

Until format 2 a snapshot still has them as JSON, and only their number is limited.

## A wrong guess, and what is left

With memory bounded, the slowest payment still took over a second, and we blamed sealing. Smaller parts of
batches and shorter turns of training left it there. The timed payment shared the senders' token, so it was being
turned away at that token's share. Random memos still arrive faster than one core seals them, and Apply then waits: that is the likely cause of the 442 ms.

## Floods with habits or long memos

A whole network under `bench conjunction` holds more than one replica in a benchmark does. While the dark phase outruns ingesting, a leader has a full
inbox of 64 MiB, stripes being assembled, and its unsealed blocks. With `--random-memos 0.6` its live heap reached 400 MB, and the process 554 MiB. With all five
habits, whose models and trainers add up to 100 MB, it reached 537 MiB. The collector's limit was half as much again as the live heap, which passes 512 MiB
from 330 MB on. It is now a quarter more. The encoder also no longer tries habits on long memos, and a trainer's tables grow by doubling. A dark phase with memos then peaked at 501 MiB.

That was not enough: later runs reached 531 MiB with memos and 524 with habits. Each part had a bound, but several were for each stream, or in items. Now:

| Part | Before | Bound |
|---|---|---|
| The link's inbox | 64 MiB | 32 MiB, since groups now wait on disk |
| Models that are on disk | One for each stream in use, and seven more, at up to 8 MB | 40 MiB in all. One in use can be evicted too, and loads in 3 ms |
| Models that are not yet | One for each stream | Training ahead stops at 16 MiB |
| Home's blocks that wait to be sealed | 32 MiB | 16 MiB |
| Trainers | Two, of up to 45 MB | One. A model that is needed at once first finishes the other |
| What an Offer has decoded, and what it has yet to seal | 16 MiB each, for each stream | 24 MiB each, shared |
| A statement | Eight decoded blocks for each stream | The matching entries of 12 blocks |
| The collector's limit above 416 MiB | The live heap and a quarter | The live heap, and a quarter of what it has over 208 MiB |

Before the last of these cuts, a flood with habits had a heap of up to 420 MB, of which models and the trainer were about 90. The bounds of all parts, with those on requests and on Raft, still add up to more than
512 MiB. They are not all reached at once, so the limit rests on [measurements](earlier-figures.md#real-memos) and not on that sum.

## A flood at 600,000 accounts

`bench conjunction --accounts 600000 --replicas 1 --rate 100` had peaked at 486 MiB with 20 million payments and 591 with 160 million, so we looked for something that grows with the backlog.
With the bounds above and 64 million it reached 516. We took a heap profile of three replicas every 6 s. The peak is earth-1's, in the dark: it takes the most payments while its neighbours' floods fill its inbox.
The others stayed at the collector's goal, which is a process of about 440 MiB. So did all five in the catch-up, where the profiles show at most 310.

| earth-1 in the dark, MiB | Before | After | Grows with |
|---|---|---|---|
| Accounts, their index and names | 47 | 53 | Accounts |
| The two sets of rows that sum a step, and their lists | 56 | 56 | Accounts |
| Decoded and unsealed blocks | 50 to 65 | 20 to 35 | |
| Requests: decoded rows | 22 | 3 | |
| Requests: bodies, batches, commands and answers | 40 | 35 | |
| The inbox | 35 | 36 | |
| A step's pieces, in its command and decoded, and Raft's entries | 25 to 45 | 20 to 35 | |
| Keys: memtables | 14 | 21 | |
| Keys: filters | 18 | 18 | Keys, up to 32 |
| Models, trainers and the encoder's scratch | 25 | 25 | |
| Payees of early pieces | 6 | 6 | Parked pieces, up to a cap |
| A snapshot's state, until it is saved | 0 or 25 | 0 or 25 | Accounts |
| **Live heap at each collection: median, most** | **379, 451** | **332, 394** | |
| The collector's limit at that most, which covers the runtime's own 30 | 512 | 440 | |
| The program's file, outside the limit | 28 | 28 | |
| **Peak of the process** | **516** | **466** | |

We had guessed wrong: only the filters and the parked pieces grow with the backlog, and both have caps. The live heap is level from about 20 million payments on. The peak rose with the run's length because the heap sat at
the collector's goal. Each chance meeting of a snapshot, a full inbox and a large step then raised the limit, and a longer run has more such meetings. The collector also ran 14 times a second, and took 16% of the processors.

So the cure is a live heap well below the goal. Two parts were held for no use.

- **The cache of blocks, 36 MiB.** It is sized for the merge, which stands still in a blackout. Once a cacheful has gone in with no block read for a merge, it keeps a quarter. We weighed sizing it by the step's
  limit, which falls as accounts grow. That saves less, and takes it from the catch-up, which has room.
- **A waiting batch's decoded rows, 19 MiB.** They were kept only in case the leader lost office and had to pass the call on. It now makes them again from the batch. A smaller allowance for requests would have
  saved as much by turning more calls away.

Each gain is from its own lines in the profiles. There is one run on each side, and the host was five times slower in the second, which may be why it has a third memtable. That build also has other changes of the same hour.
earth-1 spent 167 s of processor time on the dark phase, against 205. `BenchmarkCatchUp/arriving`, with 10 million entries and 60,000 accounts, took 355 to 414 ns an entry, beside 339 to 407 with a cache that never shrinks.
The runs' own catch-ups can't be compared: the second lasted 130 s against 82, and every replica spent about half as much again on it. In that run earth-2 reached 457 MiB in the catch-up, and 467 while its history was read for the check.

We left the collector's limit alone. A ceiling on it would make a replica with a million accounts collect without pause, unless it were told how many there are.

The limit still rests on measurement. By the governor's rule the process passes 512 MiB at a live heap of about 425, which is 30 above the most that we saw. Full filters would take 14 of that, and a leader of three also
has queues for its followers. With `--planned` the merge runs in the dark, so the cache stays full. None of those three was measured. The next savings are to write a snapshot's state as it is encoded (25), and a smaller inbox for the live lane.

## One budget

Three replicas and all five habits took that flood to between 508 and 544 MiB. We first tried to make fixed bounds add up. They came to over 1,500 MiB, a third of it for calls, and a part cut to its
share of 400 would be far too small whenever it is the only one that is busy. So the parts that can wait now take only what the others leave, as each collection measures it.

| The process, in MiB | |
|---|---|
| The heap's budget, with stacks | 320 |
| Work that has begun, the floors below, and what is allocated during a collection | 100 |
| The runtime's own, and gaps in the heap | 36 |
| **The collector's ceiling** | **456** |
| The program's file | 30 |
| Slack | 26 |
| **Promised** | **512** |

| The heap at 600,000 accounts, in MiB | Most | While the budget is overdrawn | Seen at peaks |
|---|---|---|---|
| Accounts and credits, with names of 40 bytes. The longest add 300 | 85 | The same | 55 to 60 |
| The rows and lists that sum a step | 65 | The same | 52 |
| Keys: memtables and filters | 67 | The same | 14 |
| Models | 56 | The same | About 30 |
| A trainer | 45 | The same | 0 to 25 |
| A snapshot's state, and old values kept for it | 38 and 57 | The same | 0 or 27 |
| Tokens, and their copy in a snapshot | 64 each | The same | Not measured |
| Callers: calls, connections and streams | What is left of the budget | 131, and one write, one read and one page, of up to 96 | 10 to 25 |
| The cache of blocks | 48 | 12 | With the next row, 10 to 28 |
| Home's unsealed blocks, and an Offer's | 16 and 48 | A quarter | |
| The inbox | 32 | 16 | 10 to 24 |
| Stripes and shards on their way | 36 a link, 72, 48 and 22 | A quarter of the first three | 10 to 45 |
| Raft's entries and queues | 96 | The same, but fed less | 25 to 40 |

The first table adds up, and the second's middle columns [still don't](bugs/parts-add-up-to-more.md).

| The script's flood, on 4 cores of a busy host | Largest heap | Largest process |
|---|---|---|
| Before | | 530, 544, 508, 540 |
| Calls within the budget, and the ceiling | 471 | Not recorded |
| And the inbox, the cache, shards in parts, and half the floor for writes | 418, 439, not recorded | 458, 476, 485 |

The run of 458 was stopped at 4.7 million of its 8 million payments. One of the old code, stopped at 3.7 million on the same crowded cores, had reached only 454, so a short run proves little.
