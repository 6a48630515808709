# A codec that learns habits

Version 1 is within 2% of the entropy of the reference workload, which repeats little but its accounts.
On a council's real invoices it takes 6.40 bytes a payment, where zpaq takes 4.37, and catch-up time
grows with those bytes. The aims for version 2 were:

- 4.25 bytes on those invoices, and 4.22 on the reference workload;
- on traffic that it wasn't tuned on, 1.3 times smaller than version 1 in the geometric mean, and 1.1 at worst;
- at most 2% more on random data, and no slower to decode without habits;
- a 2 Mbit/s link kept full at 60x by a replica with 6 cores, in bounded memory.

We built [three prototypes](#the-three-prototypes), and then [version 2](../docs/formats/blocks.md#version-2), which takes from two of them.

## Why none of the prototypes

Matched rows was the choice, until the prototypes met ten sets that their authors had not seen. With the tick, rows
were then 1.27 times smaller than version 1, trained tables 1.40 and the adaptive model 1.49. To decode a full link at 60x
they needed 1.0, 4.4 and 5.5 cores. The dictionary of rows took 13 to 22 MB for each stream and epoch, and 24 to 40 ms to
load, and a statement's median decoding rose from 9 and 18 ms to 38 and 50. With a wrong dictionary, 29 of 400 blocks decoded to
other entries with no error. So rows were too weak and too large, and tables too slow.

Version 2 keeps the rows' passes and independent blocks, and the tables' idea of one record for each pair:

- The dictionary held every payment of 64 blocks. The model has each pair once, and at most 4 MB. It is stored with the
  epoch's other tables, under one tag of 32 bits.
- The prototypes took the first way that fitted. The encoder now prices each way by the symbols that the block has used so far,
  and takes the cheapest. So a block of bursts comes to name accounts by distance, and a steady one by rank, with no rule for either.
- Encoder and decoder are one piece of code, apart from that choice. The encoder checks that each field works out to the entry's.
- Words are a stage under the templates, so they also serve blocks without habits. Long sentences fell from 30.5 bytes to 17.6.

## Bytes

Bytes a payment over the second half of each stream. Version 1 has millisecond stamps, as it was released. The rest have the tick
of 250 ms, which by itself saves 0.35 to 0.5 bytes. xz and zpaq are run [as below](#bytes-of-the-prototypes).

| Tuning | Version 1 | Version 2 |
|---|---|---|
| The reference workload, 50 million | 4.79 | 4.21 |
| Calderdale: invoice numbers | 6.40 | 3.69 |
| Manchester: categories | 4.82 | 3.58 |
| Sheffield: invoice numbers | 7.23 | 4.81 |
| Subscriptions, renewed in one order | 7.08 | 1.45 |
| Checkouts, with order numbers and UUIDs | 10.60 | 7.66 |

Seed 1 of each habit, and seed 2 of their mix, were used for tuning too. Nothing that affects bytes changed after the next table was read.

| Held out | Version 1 | xz | zpaq | Version 2 | Times smaller |
|---|---|---|---|---|---|
| North Tyneside: categories | 2.33 | 1.21 | 0.95 | 1.37 | 1.70 |
| Bradford: transaction numbers | 5.65 | 3.02 | 2.63 | 2.85 | 1.98 |
| Gateshead: no memos | 2.55 | 1.98 | 1.83 | 1.95 | **1.31** |
| Newcastle: references | 6.84 | 4.23 | 3.75 | 4.37 | 1.56 |
| Wakefield: a purpose and a number | 7.26 | 5.43 | 3.94 | 4.72 | 1.54 |
| Monthly bills, in any order | 6.25 | 7.43 | 5.48 | 3.67 | 1.70 |
| English phrases between friends | 10.67 | 7.36 | 5.70 | 7.95 | 1.34 |
| Twelve payrolls at once, with names | 9.32 | 5.81 | 4.49 | 1.55 | 6.02 |
| Devices on timers | 3.16 | 0.99 | 0.75 | 0.72 | 4.38 |
| Shops, seed 101 | 6.51 | 7.15 | 5.51 | 4.52 | 1.44 |
| Invoices, 102 | 6.89 | 4.74 | 3.88 | 2.13 | 3.23 |
| Wages, 103 | 6.47 | 2.86 | 2.81 | 3.47 | 1.86 |
| Machines, 104 | 6.62 | 1.75 | 1.84 | 0.97 | 6.82 |
| Friends, 105 | 10.37 | 9.39 | 7.45 | 7.05 | 1.47 |
| Mix of 6,000 accounts, 106 | 8.05 | 5.49 | 4.54 | 4.17 | 1.93 |
| Mix of 600,000 accounts, 107 | 9.51 | 8.14 | 6.86 | 6.43 | 1.48 |
| Uniform accounts and amounts, not in the mean | 11.83 | 12.75 | 11.41 | 11.31 | 1.05 |

The geometric mean is 2.11, and 1.60 for the five real sets alone. On the prototypes' eight held-out sets it is 2.13, where rows had 1.85 and
trained tables with short epochs 2.14.

The councils' sets are published spending from odileeds/council-spending-data, of 137,000 to 1.5 million payments, with a department as the payer and made-up
accounts and times. We dropped Leeds (4.57 to 3.30), since we had read most of its months twice. The six sets with no seed or council came from a throwaway script, written after
the ways were designed but by the same author. So only the real sets are independent of us.

### What each way gains

How much larger the first stream of ten tuning sets became when the encoder was denied one way.

| Without | Geometric mean | At most |
|---|---|---|
| A memo with other numbers | 28% | 92%, machines |
| A batch that goes on | 8.9% | 75%, machines |
| of which by the block's own order; after other payments | 0.9%; 0.6% | 6%; 4% |
| The payer's pairs in the model | 3.6% | 13%, subscriptions |
| A retyped memo | 1.9% | 19%, checkouts |
| The payee's prices | 1.5% | 9%, shops |
| Multiples of a unit | 1.4% | 12%, machines |
| The same memo, which an edit or a template then gives | 1.3% | 12%, Manchester |
| An account by distance | 1.0% | 5%, Sheffield |
| Recent partners | 0.6% | 2.4%, Calderdale |
| The payee's recent amounts; common amounts; an earlier entry's | 0.3%; 0.3%; 0.1% | 1.6% |
| A small difference from the last amount | 0 | 0.2%. Kept, since no tuning set has amounts that drift |
| The payee before the payer; the last entry's amount; the payer's | 0 | Removed. They are at 474b9fb |

- That table showed a mistake: subscriptions lost only 8% without batches. When all payments come in one order, the next payment
  of the same payer is as sure as the very next one, and the trainer had taken the far one. They fell from 2.50 bytes to 1.45.
- Learning habits from 128 blocks in place of 512 costs 1% on a long mix, and takes a third of the time.
- 65,536 pairs in place of 131,072 cost 1.6% there, and the model shrank from 6.0 MB to 3.5.
- Choosing the follower of a pair that was seen once by what worked for other pairs gained nothing.
- Listing only the gaps that are not zero, in ticks, saves 0.027 bytes on the reference. That met the aim without training on 1,024 blocks.

Not tried: the columns' histograms cost 0.1 to 0.2 bytes a payment, and the model could hold them. No way changes one word
of a memo, such as the month. Words have no context, which is where zpaq wins on English.

## Which version a block has

Links count on every sender having the same bytes for a block, and each replica codes blocks itself. If each outpost
switched when it heard that all read format 3, they would switch at different blocks, and train different models. An entry that
announces the switch would change the history. So the home decides, and the version that every piece already has carries the news.
A model takes the version of its last training block, because training starts before the epoch's first block exists.

`bench conjunction` darkened Mars within a second of starting, before any outpost had heard from it. Its first run with habits was
therefore all in version 1. It now waits for the outposts to hear each other.

## Speed and memory of version 2

From `bench codec --seed 106 --payments 8000000`, one run each on an idle 32-core host, without training. A full link at 60x is 15 MB a wall second.

| Version 1, then version 2 | Bytes | Encoded, million a second | Decoded | Cores to decode a full link |
|---|---|---|---|---|
| Reference | 4.84, 4.26 | 8.0, 7.5 | 18.6, 23.6 | 0.2, 0.15 |
| All five habits | 8.54, 4.85 | 2.0, 0.66 | 7.1, 1.7 | 0.25, 1.8 |
| Machines | 6.35, 1.29 | 3.3, 1.0 | 9.0, 2.8 | 0.26, 4.2 |

Part of the reference's gain in decoding is from other work on the decoder. Training decodes a quarter of a long stream again, and a young one more than once.
So a mix fits in 6 cores beside the rest of a catch-up, and traffic as regular as machines doesn't at 60x. In production either takes under a tenth of a core.

The profile is flat, and mostly cache misses in the model: about three for each entry, of which the payer's and the pair's can't overlap. Putting off the
other look-ups until all pairs are known, and making them in one loop, gained less than the busy host's noise. Varints were 70% of loading a model,
and fixed words took it from 12.7 ms to 4.5.

## What version 2 made worse

These apply only to traffic with habits. [The next entry](codec-statements.md) is about mending them, which changed the format a little and the bytes above by 0 to 7%.

- **Statements.** A page of 50 rows decodes about 50 blocks, at 2.3 ms each in place of 0.6. With all five habits, timing reads and restarts at full backlog took 28 s on an idle
  host, where the reference took 5. That suggests a mean of about 55 ms, so the limit of 50 ms at p99 is missed. Loading models is under 1% of it. Stopping at the
  account's last entry in each block would save about a quarter, by the profile, and is not built. Meeting the limit needs parts of a block that decode alone, and an index that names them.
- **Sealing.** Every replica encodes every stream, at 1.5 µs an entry. Fifteen replicas on one host took about 90 s to hold 30 million payments.
- **A young stream's disk.** Each epoch stores up to 3 MB, and the first seven are short. At 10 million payments in four streams the history took 11.0 bytes a payment, where
  version 1 took 9.0 at 23 million in five. From 2,048 blocks on, a model adds at most 0.4 bytes.

## Conjunctions on real processes

One run each of `bench conjunction --outposts 4`, and each was verified. The busy host had two to four times more work than cores, so only its memory means much.

| | Host | Over the floor | `ack_p99_ms` | `statement_p99_ms` | Peak MiB |
|---|---|---|---|---|---|
| `--payments 25000000 --shares 5,5,5,85` | Idle | 1.28 | 66 | 14 | 441 |
| `--payments 1000000 --random-memos 0.6 --replicas 1 --rate 100` | Busy | 1.28 | 26 | 379 | **531** |
| `--payments 10000000 --replicas 1 --rate 20 --speed 300`, with all five habits | Busy | 3.4 | 68 | 309 | 440 |

With three replicas, runs with habits and with random memos both passed the time that we had allowed them on the idle host, and gave no figures. On the busy one,
a replica with habits peaked at **524 MiB** before we stopped the run. [The heaps that we profiled](byte-bounds.md#floods-with-habits-or-long-memos) were largest while the dark phase outran ingesting.

## The three prototypes

They are in `internal/storage/block/rivals*_test.go` at 60ee9e0, "Prototype three codecs that learn what payments
repeat". Each writes real bytes, and every block measured was decoded and compared. They code only
payments, and trust their input.

### The designs

| Design | What it learns | A block needs |
|---|---|---|
| Trained tables | For each payer, its payees and who came next. For each payee, its prices and last memo. For each pair, three amounts, its last memo and the pair that followed. Ranked accounts, amounts, templates and words. A memo's numbers are coded against the pair's, payee's or payer's last. The tables are frozen for an epoch, and what a block adds is forgotten when it ends. tANS, with a column for each context | Its epoch's tables |
| Adaptive | The same predictions, carried from block to block, under a binary arithmetic coder that also learns | Every block before it, in order |
| Matched rows | A filter in front of version 1. It finds the pair's last row, in the block or in a dictionary of 64 earlier blocks. Each field is then that row's, the previous entry's, one of the payee's 12 prices, or a memo with changed numbers. A batch follows the rows that came next last time, and free text uses ranked words. Version 1 codes whatever is left | Its epoch's model and dictionary |

"Short" means eight epochs each time that the stream doubles, with training up to one epoch before.
Otherwise the epochs are [today's](../docs/formats/blocks.md#models-and-epochs).

### The traffic

Generated sets are 256 blocks of earth-1's stream, with 60,000 accounts unless stated. Each seed draws
its own [parameters](../docs/benchmarks.md#the-workload).

| Use | Sets |
|---|---|
| Tuning | Seed 1 of each habit and of the reference. 479,869 of Calderdale Council's payments, with invoice numbers |
| **Held out** | Seeds 101 to 105 for shops, invoices, wages, machines and friends. All five mixed: seed 106 with 6,000 accounts, 107 with 600,000, and 108 for 2,048 blocks. 1,523,536 of North Tyneside Council's payments, with 48 categories as memos |

Both real sets are published spending, as cleaned by ODI Leeds (odileeds/council-spending-data), with
made-up accounts and times. Keep seeds 101 to 199 out of any further tuning. No design was changed after
its held-out figures were read. But we wrote both the generators and the codecs, so a held-out seed
tests new parameters and not new kinds of habit. Only the categories are independent of us.

### Bytes of the prototypes

Bytes a payment over the second half of each stream. For `xz -9` and `zpaq -m5`, each field is a file
of varints or lines, and the figure is the whole less the first half. The last two rows say how many
times smaller than version 1 with millisecond stamps, over the eight held-out sets from categories on.

With millisecond stamps:

| Set | Version 1 | xz | zpaq | Trained | Trained, short | Adaptive | Rows | Rows, short |
|---|---|---|---|---|---|---|---|---|
| Real invoices (tuning) | 6.40 | 4.91 | 4.37 | 4.49 | 4.33 | 3.79 | 4.76 | 4.52 |
| Reference (tuning) | 4.88 | 6.16 | 5.09 | 5.08 | 5.06 | 4.92 | 4.94 | 4.91 |
| Uniform accounts and amounts | 11.83 | 13.29 | 11.94 | 12.05 | 12.07 | 11.96 | 11.85 | 11.84 |
| Real categories | 2.33 | 1.63 | 1.34 | 1.78 | 1.71 | 1.48 | 1.92 | 1.82 |
| Shops | 6.51 | 7.69 | 6.04 | 5.22 | 5.16 | 4.94 | 5.53 | 5.44 |
| Invoices | 6.89 | 5.27 | 4.41 | 2.71 | 2.62 | 2.34 | 2.90 | 2.84 |
| Wages | 6.47 | 3.40 | 3.34 | 4.05 | 3.41 | 2.46 | 4.07 | 3.61 |
| Machines | 6.62 | 2.28 | 2.36 | 1.86 | 1.59 | 1.26 | 2.19 | 1.98 |
| Friends | 10.37 | 9.92 | 7.98 | 7.66 | 7.61 | 7.47 | 7.60 | 7.43 |
| Mix, 6,000 accounts | 8.05 | 6.02 | 5.07 | 4.91 | 4.68 | 4.03 | 5.17 | 4.98 |
| Mix, 600,000 accounts | 9.51 | 8.67 | 7.39 | 7.53 | 7.49 | 6.98 | 7.48 | 7.37 |
| **Geometric mean** | 1 | 1.38 | 1.60 | 1.69 | 1.79 | 2.06 | 1.61 | 1.69 |
| **Worst** | 1 | 0.85 | 1.08 | 1.25 | 1.26 | 1.32 | 1.18 | 1.20 |

With a tick of 250 ms:

| Set | Version 1 | xz | zpaq | Trained, short | Adaptive | Rows | Rows, short |
|---|---|---|---|---|---|---|---|
| Real invoices (tuning) | 5.89 | 4.36 | 3.82 | 3.78 | 3.24 | 4.24 | 4.01 |
| Reference (tuning) | 4.38 | 5.63 | 4.56 | 4.54 | 4.40 | 4.44 | 4.41 |
| Uniform accounts and amounts | 11.33 | 12.75 | 11.41 | 11.54 | 11.44 | 11.35 | 11.34 |
| Real categories | 1.96 | 1.21 | 0.95 | 1.32 | 1.09 | 1.54 | 1.44 |
| Shops | 6.01 | 7.15 | 5.51 | 4.64 | 4.41 | 5.03 | 4.94 |
| Invoices | 6.39 | 4.74 | 3.88 | 2.10 | 1.82 | 2.40 | 2.34 |
| Wages | 5.98 | 2.86 | 2.81 | 2.89 | 1.93 | 3.58 | 3.11 |
| Machines | 6.12 | 1.75 | 1.84 | 1.07 | 0.74 | 1.69 | 1.48 |
| Friends | 9.87 | 9.39 | 7.45 | 7.09 | 6.95 | 7.10 | 6.93 |
| Mix, 6,000 accounts | 7.55 | 5.49 | 4.54 | 4.16 | 3.50 | 4.67 | 4.48 |
| Mix, 600,000 accounts | 9.02 | 8.14 | 6.86 | 6.97 | 6.46 | 6.98 | 6.87 |
| **Geometric mean** | 1.09 | 1.59 | 1.86 | 2.14 | 2.56 | 1.85 | 1.96 |
| **Worst** | 1.05 | 0.91 | 1.18 | 1.36 | 1.47 | 1.29 | 1.32 |

The tick saves about half a byte whatever the codec, and needs no new format. A tick of 100 ms costs
0.05 to 0.07 bytes more than one of 250.

Over 2,048 blocks, where a model is up to 1,280 blocks old, with millisecond stamps:

| Set | Version 1 | Trained | Adaptive | Rows |
|---|---|---|---|---|
| Mix | 8.70 | 6.22 | 5.30 | 6.13 |
| Reference | 4.79 | 5.05 | 4.92 | 4.85 |

There version 1 takes 4.29 on the reference with a tick of 250 ms, so no prototype reached 4.25.
It still counts gaps in milliseconds, which we estimate wastes 0.02 bytes, and training on 1,024 blocks
[saves another 0.02](codec.md#how-much-to-learn).

### Speed and memory

One thread's processor time, on an AMD EPYC with four to six times more work than cores. Speeds moved
by up to a half between runs, so trust the ratios. Ranges cover the sets above, without the uniform one.
A full link at 60x is 15 MB a wall second, so a codec that makes fewer bytes must decode more entries.

| | Version 1 | xz | zpaq | Trained, short | Adaptive | Rows |
|---|---|---|---|---|---|---|
| Encoded, million a second | 1.6 to 9.0 | 0.03 to 0.3 | 0.01 to 0.02 | 0.3 to 1.4 | 0.3 to 1.3 | 0.8 to 5.1 |
| Decoded, million a second | 7.1 to 27 | | | 0.4 to 1.9 | 0.3 to 1.5 | 1.6 to 9.7 |
| Both on the reference | 9.0, 27 | | | 0.5, 0.6 | 0.5, 0.5 | 1.6, 2.9 |
| Cores to decode a full link, at 250 ms | 0.1 to 0.5 | | | 4.6 to 16 | 7.7 to 28 | 0.8 to 2.3 |
| Tables for one stream, MB | | | | 28 to 32 | 25 to 28 | 8 to 17 |
| To store for an epoch, MB | Up to 0.2 | | | 2 to 22, unpacked | Nothing | 0.6 to 2.6 |

The first two designs' tables leave out the text of memos. The figures for rows are on top of version 1's model.

### Why we first chose matched rows

It was the only design that both met the aim for unseen traffic and fitted in 6 cores. It costs 0.1% on
uniform data and 1.3% on the reference, because what it can't predict goes to version 1 unchanged. Its
blocks stay independent, so a lost or damaged one costs what it does today. It meets 4.1 bytes on the
real invoices only with both the tick and short epochs.

The adaptive model makes the fewest bytes, 22% fewer than rows, and doesn't fit the links:

- One stream is one chain of state, so it can't use a second core. It decodes about 0.5 million entries
  a second, and earth-1's stream alone needs 1.4 million.
- Any replica or relay may have to send any block again. It would need the state at that block, or a
  second copy of the history in the link's coding, and the disk allows 6 bytes a payment in all.
- Repair reads stored blocks cheaply, and relies on their having the same bytes at both ends.
- Starting afresh every 32 blocks would allow parallel work and resending. But the mean then falls from
  2.06 to 1.75, which independent blocks with short epochs match.

Trained tables are 5% smaller than rows and about four times slower. They cost 4 to 5% on the
reference, and 2% on uniform data unless the encoder also tries a plain block. Their training is as slow
as coding, where building the dictionary of rows runs at 5 million entries a second or more.

### What we guessed wrong

- We expected training to bring most of the gain. On real payments most of it lies within the block.
  With no model at all, the first design takes 4.57 bytes on the invoices and 1.84 on the categories.
  Wages and machines are the opposite, at 5.07 and 6.14, since a batch seldom recurs within 4,096 entries.
- We expected the arithmetic coder to be what made the adaptive model slow. Under tANS it is only about
  a third faster, and its mean falls to 1.95. The time goes on the look-ups for each entry, one after another.
- Larger tables barely help. Four times as many slots changed the tuning sets by under 2%, and took 89 MB.
- Rows at first gained nothing on free text: 9.88 bytes against 9.86. Ranked words brought it to 7.34.

### To repeat

At 60ee9e0, with the real traces in `$TRACES/invoices` and `$TRACES/categories`:

    SETS=held DESIGNS='v1|rows' TICKS='^(1|250)ms' go test -v -run Rivals ./internal/storage/block

`TestWriteColumns` writes the files for xz and zpaq. `meridian bench codec` measures the product's codec.
