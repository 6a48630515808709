# The vault

A model designed and built the vault's writing side, and wrote this entry. [s3.md](s3.md) has the bucket, and [backups.md](backups.md) the restore.

## The problem

An outpost that lost its disks in a blackout lost every payment since its last backup, with its keys and freezes. Old disks that were put back gave out ids again.
The proofs that neither could be fixed assumed that every other copy lies across a dark link. A store on the outpost's own side removes that assumption.

## Who sends snapshots

Stream files are the same at every replica, but each merges its key tables by itself. The test is 12 failovers while an outpost takes 60,000 payments (`sim.TestFailoversSendNothingTwice`), with about 1.2 MB of log and 3.2 to 3.6 MB of new files.

| Option | Files sent | Verdict |
|---|---|---|
| The leader sends them | 19.8 MB | Five times the log and the new files, and it grows with the key tables |
| One replica keeps the job, whoever leads | 3.4 MB | Chosen |
| Make the key tables alike | Not built | Merges follow free disk and idle time, so it would put both into the log |

The uploader is named in replicated state. It needs no new message: it reads its job there, and the leader finds its manifest in the vault.
The job moves if the uploader sends nothing, but only once the log since the last snapshot has cost as much as a whole snapshot, or has 200,000 commands, or the vault has a gap or damage.
A replica that is rebuilt while it has the job sends its new key tables once. That is not avoided.

## Telling files apart

The first plan was to trust the snapshot's CRC-32C: continue the old sum over the new bytes, and if it matches, the old bytes are the same.
That is wrong here. A file of records that each end in their own CRC has a sum that depends only on the records' lengths, so two replicas' key tables can match with different bytes.
It was caught on reading why the Raft log uses another polynomial, and `TestFilesWithOneChecksumAreToldApart` holds the case.

So an upload skips reading only if the last snapshot came from the same copy of the same replica's files. Otherwise it hashes each extent with SHA-256, which reads the disk but sends nothing twice.

## Deletions

Committing a list of names to delete would put thousands of names in the log. The state has only the two kept snapshots and the current upload's number, and names carry their upload's number.
What an earlier upload wrote and no kept snapshot lists can never be needed again, so a pruner may act on any state, however old.

Earlier lineages are never pruned. They are the evidence for a sheet of lost payments, and a child shares their files. Each restore therefore leaves up to a snapshot behind.

## Old disks

| Option | Why not |
|---|---|
| Compare the head's index with the log's | Old disks overtake the vault while it is down |
| Compare Raft terms | Old disks elect the same terms again |
| One random id for each spell of shipping | The ledger can't see where a spell ended, and a machine that resumes from a memory image continues the spell |

A mark is a command that records its own index and the digest before it. It costs four small commands a second, and none while nothing else is committed.

Two lineages that never saw each other were first ordered by the clock of their restores. A restore's command carries no reading, so that was the clock of its backup, and a second restore from an older backup would have halted.
They are now ordered by their count of restores. A lineage that is still recovering follows whatever the vault has.

## What the tests found

- With another outpost's share mounted in its place, the shipper put objects there and counted them as stored. The first random run with faults of the vault showed it. Each put now reads the marker before and after.
- Followers on old disks still sent their two-byte calls. The guard now sits on the socket too.
- Only the leader ships, so one unmounted share stopped the vault. A leader now gives way to a follower that reaches it. Raft's usual choice of successor passed leadership between two replicas that both lacked it.

Each rule was then broken on purpose, to see its test fail: no barrier, a comparison by index alone, no allowance for an older head, an uploader that follows the leader, and a pruner that ignores the current upload.
The last passed at first, because the read-back mended the damage before the test looked. The test now also requires that nothing was sent again.

## Cost

`bench capacity --keys random` for 15 s, with one outpost of three replicas and its vault on four cores and one disk, while the machine ran other work. The runs alternated, and two of each is too few to be a timing.

| | Payments a second | Median acknowledgement | Longest lag seen, looking about once a second |
|---|---|---|---|
| With a vault | 397,535 and 407,912 | 72 and 70 ms | 0.27 s |
| Without | 411,538 and 416,741 | 70 and 68 ms | |

## Not done

- The log is sent by one stream. A distant bucket may fall behind a benchmark's load, though not 400 payments a second.
- The vault's content is not encrypted or compressed.
