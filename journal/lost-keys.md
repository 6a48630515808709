# Lost keys and lost ids

Peers hold an outpost's entries but not its keys, which would cost five times the bytes on the links. After a restore
of the first release, 6,282 of 6,308 retries with the same key paid twice, and 667 of 774 recorded refusals were paid.
The ids of lost payments went to other payments, and `verify` said "Verified" over all of it.

## Recognizing a retry

All that is left of a request is its entry, so a retry can be recognized only by its fields. Rent has the same fields
every month. The answer therefore settles nothing, and the caller decides.

| Where to look | Why not, or what it costs |
|---|---|
| A set in memory | Two dark weeks are 73 million entries at Mars, and a restore from peers may bring more. R9 forbids it |
| The payer's statement, for each request | No new state, but a Mars payer has about 8,000 entries in those two weeks, each in another block to decode. Not built |
| Records in the key store, under a hash of the fields | Chosen. It already has bounded memory, snapshots and filters |

The first plan was to write each guard as its entry came back. That fails twice. Records never change, so the oldest
of several equal entries would win, and its 60 days end first. And a later cut can drop the entry that a guard names.
Guards are now built when the recovery is over, from the newest entry backwards, and the build stops at the first
block that is 60 days old. Any change to the set of keyless entries raises a generation that is part of each guard's key, and the
build starts again. The same code serves entries that came back under format 1.

The price is a pause. Each command guards 65,536 entries, and payments are turned away until all are done, since any
of them could be a retry.

`go test ./internal/ledger -run - -bench Guards -benchtime 2000x`, on 6 cores of a 32-core host that was fully loaded:

| With 10 million keyless entries | |
|---|---|
| Building guards | 0.8 million a second, so 90 s for 73 million |
| Disk | 20 bytes a guard, kept for good |
| Applying a new payment | 2.6 µs, against 1.0 µs with no guards |

An outpost without guards pays one comparison for each batch.

`allow_duplicate` travels after a batch's rows, because a key's fingerprint is a hash of the rows' bytes. It is left
out of a format 1 command, which an old replica must be able to read.

Freezes are not guarded, since an urgent one must not fail because the account was frozen last week. Unfreezes were left
out with them, because they move no money. That was wrong: the retry of an old one undid a newer freeze. Format 3 guards them.

## Counting the matches

The answer used to name the newest match, and said "it is done, as mars-51". Three payments with the same fields, one
kept, one lost and one never sent, all got that receipt. What is known is how many entries match and when each was accepted,
and guards held only the newest.

| Option | Verdict |
|---|---|
| Search the payer's entries for each answer | No new state, but a block to decode for each of the payer's entries, and retries come by the thousand. Not built |
| Link each guard to the next older one | Finding the end of the list, or its length, takes a look-up for each entry. Not built |
| **A guard for each entry, under its rank among its equals** | Ranks are dense and ordered by age, so the next free one and the count within 60 days are both found by doubling and halving |

`go test ./internal/ledger -run - -bench 'Guards/keyless=[1-9]' -benchtime 1x -cpu 4`, with 10 million entries. Each ran once, side by side on a
busy host. With 2 million entries, the first two rows were 0.93 and 0.47.

| | Million entries a second | Bytes an entry |
|---|---|---|
| The newest only | 0.41 | 14.6 |
| Ranks, remembered within a command | 0.16 | 18.5 |
| Ranks, remembered for up to 400,000 series | 0.29 | 18.5 |

We had expected repeats to be too rare to matter, but guards grew by over a quarter, and each step of a search that finds its key
reads a page from disk. The remembered ranks only say where to start, so replicas need not agree on them.

An outpost that was restored under format 2 builds its guards again when the format rises. A new generation would have been the
simple way, but that makes refusals give way, and stored keys must replay. So the build skips the guards that exist.

`duplicate_of` stays, as the newest match, because programs test it to recognize the answer.

## A refusal that was paid after all

A backup can hold the refusal of a request whose payment comes back from peers. Random restores found three ways.

| Rule for when a matching entry outranks the refusal | What broke it |
|---|---|
| Never | The backup was older than a restore that forgot the refusal and paid |
| If a closing learned since the refusal lies before the entry | The refusal was made on a branch that was given up |
| That, or the entry is past the point where the branches parted | A cut-off leader refused in a command that was never committed, the others paid, and its disk was salvaged. Both answers were of one incarnation |
| **If the set of keyless entries has changed since the refusal** | Chosen. It assumes nothing about where the entry came from |

The price is that a refusal also gives way to the same payment made under another key, which is what
`possible_duplicate` means anyway. A look-up has only the key's fingerprint, so guards are kept under that same
hash. Without this, every refusal in a backup would have to be reported as unknown.

## Ids

An id gains the incarnation only after a restore, so every stored id stays good. It is worked out from the lineage
and the number, and is stored nowhere. One takes 22 ns to write, or 32 ns with an incarnation (`BenchmarkAppendID`).

The history's CSV gains its `id` column only once there has been a restore. Until then the column says nothing new,
and programs that read the first release's ten columns keep working.

## What can't be done

A refusal leaves no entry, so nothing can recognize it. `verify` sees a repeat, but not whether it was meant: the flag
is in no entry, since the history hash must not change. It lists repeats and leaves the verdict to the reader.

## Keys that two branches share

This is how 3bbeb9b did it. Since then [no outpost gives a branch up by itself](restore.md#when-backups-contradict-each-other).

At first an outpost that gave up a branch dropped all that it had made since its first restore, because peers named only
the end of their lineage. The entries that both branches shared came back without the keys that its backup had, so a retry got
`possible_duplicate` where it should replay. About one random run in 1,400 found it, and
`TestAnOutpostKeepsTheKeysThatBothBranchesShare` reproduces it. Only the last of these options was built.

| Option | Verdict |
|---|---|
| Keep the keys of entries that come back the same | Records name entries by serials, which a drop retires. And a shared entry that no other backup has would still be lost |
| Give up one closing at a time | Each is a new life, so each costs a round trip |
| Put the ID of every closing in every note | Costs every link for ever |
| **Teach the whole lineage to a recovering peer whose own is no prefix of it** | The peer finds the last shared closing, and drops only what follows. It needs no new field in a note, and the lesson travels with the echo that the peer already waits for |

`model/branches.pml` doesn't cover this, since its branches share no closing. The simulator does, and passed 300 fresh
seeds in which eight losses of nine took every outpost.
