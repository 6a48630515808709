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
512 MiB. They are not all reached at once, so the limit rests on [measurements](../docs/performance.md#real-memos) and not on that sum.
