# Parts, and a package for each of the ledger's jobs

A model wrote this entry. It follows [ledger-parts.md](ledger-parts.md), which gave each job a type.

## The problem

Any new state meant edits to `control.go`, `state.go`, `snapshot.go` and `digest.go`, and the order of `smallState`'s fields is part of the digest.
Four features were about to need state at once. The ledger's top folder had 8,300 lines, and its types read each other's private fields.

## Parts

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a part's command travels | A field of `Control` | A kind of command of its own would be a few bytes shorter. It would need its own way to be proposed, answered, keyed and checked against revoked tokens, all of which a control has |
| How a part is named | By a string | Numbers collide when two branches each add a part |
| How its state is saved and hashed | As JSON, at every step and control | A hand-written encoding for each part can forget a field. Hashing the whole state also shows damage in memory. `part.Large` is there for state that outgrows this, and only a test uses it so far |
| An empty part | Is in no digest or snapshot | Otherwise listing a part would change the digest of every earlier log |
| When a command is decoded | Before the clock or the format moves | An unknown part or field must change nothing (R13) |

The state of formats 1 to 4 did not become parts. Its JSON is hashed in a fixed order in every old log, so that encoding has to stay for replay.
Moving the state for format 5 would have meant two encodings of it for ever. Each package owns its struct, and `smallState` embeds them in the old order.
The cost is that `recovery.State` still embeds two structs of package `revoking`, which lie between its own fields.

## A new network begins in format 5

A ledger can't tell from its log whether its network is new, and an outpost that goes dark before it hears the others would never learn that they read format 5.
So `init` writes `format = 5` into the network file, and that is part of each folder's identity. The previous release refuses the unknown key, which makes the claim true.
The other option was for the first leader to put it into a step. A payment that came before that step would then have lacked the extra fields.

## Old writers

`formats.Header` writes no version below 4, so any new command raises old data. No snapshot is cut below format 4 either, because a snapshot holds its step in the old encoding.
The replay of an old log is still bounded, by the snapshots that the old release cut.

28 tests make logs of formats 1 to 3 to check how they replay. Recording those logs would have hidden what each test does, so package `oldtest` rewrites a command of format 4
into an older one. The digest of format 2 that a test pins is unchanged through it. Snapshots of formats 1 to 3 are now tested only by the fixtures.
Six tests that cut an old snapshot now cut one in format 4 or 5, or replay the log.

The check that an old control has no newer field was about to go too. It stays for format 4, since a replica of the previous release exits at a field that it doesn't know.

## The split

The plan was to move one package at a time. Seven others were editing the folder, and each move would have made them rebase. So the types were first untangled in place,
and then a program moved whole files by their type information, exporting each name that crossed a package. It could be run again on a newer main in seconds, which was needed
three times. Rebasing its result by hand conflicted every time.

| | Lines, without tests |
|---|---|
| The top folder before | 8,300 |
| The top folder after, with what format 5 added | 2,500 |
| `query` | 2,100 |
| `restoring` | 1,100 |
| Each of the other eight | 120 to 820 |

`api.go` repeats the names that callers use, so nothing outside the ledger changed. The types are wired through exported fields, which shows what each may touch but doesn't
stop a neighbour from writing to them. The tests that reach into a ledger use `Hooks`, which is no longer in a test file.

## Cost

User CPU seconds of the package's benchmarks, as the median and range of alternating runs on three cores of a busy machine. The middle columns differ by the split alone.

| Benchmark | Runs | 6cd1a65 | Before the split | After it | With all of format 5 so far |
|---|---|---|---|---|---|
| `Payments/1000`, 1,000 times | 12 | 1.33 (1.23-1.42) | 1.38 (1.29-1.50) | 1.38 (1.28-1.48) | 1.39 (1.27-1.51) |
| `Payments/1`, 200,000 times | 5 | 0.91 (0.86-1.01) | 0.91 (0.87-1.06) | 0.93 (0.87-1.03) | 0.91 (0.83-0.99) |
| `AtomicBatches`, 200 times | 5 | 0.54 (0.49-0.55) | 0.55 (0.50-0.57) | 0.54 (0.51-0.55) | 0.57 (0.54-0.59) |
| `CatchUp`, 3 million entries | 5 | 5.72 (5.35-5.78) | 5.66 (5.15-6.08) | 5.67 (4.91-5.84) | 5.26 (4.85-5.48) |

The split costs nothing that these runs can show. Batches of 1,000 were 3 to 7% behind 6cd1a65 in all three series, already before the split. In the third series the medians were
1.38 for 6cd1a65, 1.40 with the registry alone, and 1.42 once an entry had extra fields. The ranges overlap, so that needs a quiet machine to settle.

## Words

The ledger's list of decided closings was its "lineage". It is now `Closings`, and its id is `LastClosing`. Stored JSON keeps the old name by a tag.
`Stamps.Cover` became `Pass`, three functions called "plan" got other verbs, and a group of names is a bundle. "Coverage" stays, because the API has it.
