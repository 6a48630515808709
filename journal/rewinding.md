# Rewinding streams, the history and keys

## The problem

`backup restore` has to work from any backup. A backup can hold entries that a later restore has
declared lost, and a final history that was made without entries which have since come back. Survivors
can hold pending entries beyond a cut too. Until now nothing in a replica could shrink: files only grow,
records under keys never change, and caches are indexed by block number.

## Streams and the archive

Only the last option was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| Throw the state away and fetch everything from peers | It loses the keys, and the entries that only a dark outpost's backup has. It also costs the whole history over a slow link |
| Replay the kept prefixes into a new ledger | Its cost follows what is kept, which grows for ever. It survives as the property test's oracle |
| Cut files in place | The last durable snapshot, a running backup and a snapshot transfer still list the old bytes. A crash before the next snapshot would leave a replica that can't start |
| Leave dropped blocks in the file, and append after them | Every index and span would need to know of holes, and replicas' files would depend on when they sealed |
| **Copy the one segment that is cut, under a new name** | Chosen. It copies at most 4,096 blocks. Old files go once a later snapshot is durable |

A rewind seals all full blocks first. Otherwise a replica whose sealing lagged would cut in memory while
its fellow rewrote a file, and their files would have different names. The stream is then replaced by a
new object with caches of its own, so open readers keep a whole old stream and take no lock.

Balances are undone by summing the dropped entries by account, as a step does, so memory follows the
number of accounts. Only a freeze can't be undone from the dropped entry alone, because an account can be
frozen twice. That account's kept entries are searched, newest first.

`go test ./internal/ledger -run - -bench Rewind -benchtime 1x -entries 73000000`, with 60,000 accounts, on 6
threads of a shared AMD EPYC at a load average of 9, gave:

| Dropped | Entries that were final | Time |
|---|---|---|
| Nothing | 0 | 0.12 ms |
| 10,000 from each of four streams | 159,981 | 0.44 s |
| Everything | 72,819,150 | 13.8 s |

An entry that is both final and dropped is decoded twice. Doing it once would save up to half of the last
figure, in a restore that takes hours of light time, so it was left.

## Keys

| Option | Why not |
|---|---|
| Delete or rewrite the records | Nothing indexes them by entry, so it means reading every key |
| Put the count of rewinds in the number's high bits | Pages store numbers as offsets from their lowest, so every page that mixes two counts would widen to over 40 bits a row. It also caps the count |
| Salt keys with the count of rewinds | Every new payment would make one look-up for each restore that there has ever been |
| **Record a serial that never goes back, and chain a dead key to a successor** | Chosen. The tables' format is unchanged, and only a key whose entry was dropped costs a second look-up |

The first plan only marked records as dead. That missed that the store allows one record for each key, so
a retry had nowhere to put its answer. Hence the successor.

A cut can fall inside an atomic batch, since peers receive a stream in pieces. The kept rows may be final
elsewhere, so they stay. A retry replays them and decides the rest together.

## The last disk

A backup used to stop at the commit index that its disk knew. But a disk learns of a commit only after the
leader has answered, so the last acknowledged payments are always beyond it
(`raftgroup.TestTheLastDiskKeepsAllThatWasAnswered`). The disk can't tell those from the leftovers of a deposed
leader, in whose place the other two committed something else.

| Option | Outcome |
|---|---|
| Drop the tail | Loses acknowledged payments whenever a dark outpost fails under load |
| Keep the tail, and drop what survivors contradict | Built first, at 3bbeb9b. With no survivor to contradict it, an uncommitted payment kept an acknowledged one's id |
| **Make the tail again under new ids** | Chosen in the end. [restore.md](restore.md#a-last-disks-tail) has the reasons |

The first guess was that chains would expose a wrong tail. They don't if the other two committed nothing that a
peer holds unbroken. Three of the first six cases of `sim.TestTheLastDiskHasATailThatWasNeverCommitted` raised a fork at every
survivor, since the tail extended their chain but was stamped below a watermark that the other two had advertised. So a
survivor reports the watermark that it relies on, and the cut falls before any entry that breaks it. A forked copy still needs that.

A backup of an outpost that is serving still stops at the commit index, because the tail is then not the
last copy of anything.

One thing remains, if the last disk was cut off from the other two while they carried on. A refusal in the tail stays
recorded, even if they accepted a retry of it. Leaving out the tail's refusals would change what its commands do, and the
digests in its steps would then stop every replica.

## Comparing an old copy

`backup compare` replays the copy in a temporary folder, since opening a ledger deletes and overwrites whatever
its snapshot doesn't list. It asks the running outpost through the API rather than reading its disk: that
needs one copy and not two, and a replica that is behind or still recovering can't answer. Streams that have parted
never meet again, so a binary search finds the place in some 30 calls.
