# The block codec

Catch-up time is bytes per payment over the link's rate. Every replica also encodes and decodes
every stream, so the aims were 5.0 bytes (4.7 if possible), 20 million entries a second decoded and
8 million encoded. Stamps below are spaced as at 400 payments a second. Timings are from one core
of a machine that other work shared, and moved by up to a third between runs.

## Which codec

Bytes an entry, over all five streams, after 512 blocks of training:

| Codec | Reference | Long memos | Uniform, huge | Moving hot set |
|---|---|---|---|---|
| Varint rows + zstd | 8.35 | 36.7 | 15.8 | 8.42 |
| Varint columns + zstd | 8.11 | 34.5 | 14.6 | 7.93 |
| Entropy-coded columns, no model | 5.52 | 31.5 | 11.9 | 4.83 |
| The same, accounts ranked | 5.07 | 31.1 | 11.8 | 4.83 |
| **The same, and each payer's regular payees** | **4.78** | **30.8** | **11.8** | **4.83** |

Rows were the first codec, in 7bf49bf; the rows measured here are a tighter form, without kind and
stamp, that the tests keep as their yardstick. The other losers are in
`internal/block/rivals_test.go` at 1c2ee2f. With a moving hot set the encoder finds the model stale
and writes plain blocks, which is why the last three agree.

4.7 is out of reach. We priced a million payments of each stream with the generator's true
probabilities (time gaps by their histogram): 4.90 bits for time, 9.82 for the payer, 8.00 for the
payee, 12.07 for the amount and 2.76 for the memo, or 4.695 bytes. We are 1.9% above that.

## Which entropy coder

The five busy columns of reference blocks, whose own histograms give 2.333 bytes an entry (1c2ee2f):

| Coder | Bytes an entry | Decoding, ns an entry |
|---|---|---|
| huff0 | 2.453 | 5.7 |
| fse | 2.375 | 26.7 |
| **Our tANS** | **2.361** | 14.3 |

huff0 is fastest, but spends whole bits, which costs 1.9% of the catch-up. fse would use over half
the time allowed. Ours also shares one bit stream between columns, so short runs need no second
format. Tables of 1,024 states gave the same bytes as 2,048. We did not put tables in the model:
sending them and coding imperfectly together cost 0.028 bytes, and they adapt to each block.

## How much to learn

| Training blocks | 14 | 56 | 224 | 512 | 1,024 |
|---|---|---|---|---|---|
| Bytes an entry | 4.99 | 4.90 | 4.83 | 4.785 | 4.761 |
| Stored model, kB | 41 | 90 | 177 | 267 | 360 |

1,024 blocks save 0.5%, but training then allocates 32 MB rather than 18, on every replica, and
takes about twice as long. We kept 512.

At first a payee seen once could be a regular (9db84c2). That saved 0.01 bytes and doubled the
model, to 532 kB, and so its share of the disk and the cache. It went.

Training first ended 64 blocks before its epoch. At catch-up speed those pass in about 200 ms, less
than training takes, and the store measured ingest stalling for up to 1.2 s. It is now 512 blocks.

## Speed

The first version (9db84c2) decoded 10 million entries a second and encoded 4.6. We had expected
mispredicted branches to be the cost; it was cache misses. A dependent load took 14 ns within 1 MB
and 172 ns within 4 MB, and the look-up of an account was half of encoding.

| Change | Encode | Decode |
|---|---|---|
| First version | 4.6 | 10.4 |
| Look-ups in passes without branches, so that misses overlap; four tANS states | 6.1 | 15.5 |
| Tables of 1,024 states | 6.6 | 16.6 |
| Two states, not four, which made the compiler spill registers; memos listed without a branch | 6.7 | 18.3 |
| The smaller model | 8.1 | 20.7 |

A later run of the last row gave 11.1 and 28.5.

Long memos are slow, at 0.4 million a second encoded. It was 0.23 while the choice between packed
and verbatim digits coded the whole block both ways; it now tries 256 entries.

## Where it stands

Stream 0 of each workload, with stamps spaced as at 400 payments a second over the network and a
fully trained model. One core of a shared AMD EPYC; speeds varied by a third between runs, and the
reference row gives the range.

| Workload | Bytes an entry | As varint rows under zstd | Encoded a second | Decoded a second |
|---|---|---|---|---|
| Reference | 4.78 | 8.35 | 8 to 11 million | 21 to 28 million |
| Long memos | 30.8 | 36.8 | 0.4 million | 2.9 million |
| Uniform accounts, huge amounts | 11.8 | 15.7 | 8 million | 24 million |
| A hot set that moves | 4.78 | 8.34 | 5 million | 20 million |

Over all five streams a reference payment takes 4.785 bytes, or 5.31 with 600,000 accounts. Without
a model, as in the live lane:

| Entries in the run | 1 | 10 | 100 | 300 | 4,096 |
|---|---|---|---|---|---|
| Bytes an entry | 22.8 | 10.3 | 7.1 | 6.2 | 5.5 |

A reference model takes 0.11 s and 18 MB to train (decoding its blocks is extra), 267 kB to store,
and 2 ms to load. To repeat these figures:

    go test -run '^$' -bench . ./internal/storage/block

## Not tried

A zstd dictionary in the model for long memos, and separate payee tables for busy and quiet payers.
[codec-habits.md](codec-habits.md) compares codecs that learn prices, batches and memos.
