# Extra fields in an entry

A model wrote this.

**The problem.** Dated payments, refunds, whole atomic batches and dates in doubt each need a field that few entries have. Every history hash so far must stand,
and a payment with none must cost a link nothing more.

## In the hash

The kind's byte gains 128, and a byte of flags and the fields come before the memo, inside its length. So whatever walks packed entries by that length still does, the assembly included.
It needed one change, to mask the kind, or every row of an atomic batch would have taken the slow path.

Putting the two marks into spare bits of the kind would save a byte in the hash, but leaves 32 kinds and no room for another field.

## In a block

The same bit is in the column of kinds, and a column of flags follows only if some entry has it. A new version of blocks was the other way. It would have had to begin at a block's start,
so a small outpost could have waited weeks to mark a date. It also isn't needed: the release before already drops a piece with an unknown kind, and asks for an upgrade.

| | Before | After |
|---|---|---|
| `BenchmarkBlocks/reference`, bytes an entry | 4.258 | 4.258, the same bytes |
| `BenchmarkStages/finalize`, CPU ns an entry | 138, 137 | 138, 140 |
| `BenchmarkStages/decode` | 52, 55 | 53, 53 |
| `BenchmarkAtomicBatches/payers=1`, bytes allocated a payment | 143, 144 | 153, 151 |

Those are two alternate runs on four shared cores. The wall times of `BenchmarkPayments` and of decoding into entries varied by more than the versions differ.

## In memory

This is a miss: `entry.Entry` grew from 56 bytes to 64. Its padding has seven bytes, and a release time with an id needs 25.

| Option | Why not |
|---|---|
| The fields in the struct | 88 bytes |
| A pointer | 64 bytes, and `==` would compare addresses. Forks are found by `==` |
| The fields inside `Memo` | 56 bytes, but a dozen readers would show them as text, and a tail's JSON can't hold such bytes |
| An index into a table | 56 bytes, but nothing would ever free the table |
| **An interned handle** | Chosen: 64 bytes, compared by value, and one word to test. The two marks need no look-up |

A backlog moves in packed form, which didn't grow. The store's bounds are in bytes, so a replica holds an eighth fewer of its own decoded blocks, and no more memory.
