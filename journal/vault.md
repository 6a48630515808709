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
They are now ordered by their count of restores, and the date of the last. A lineage that is still recovering follows whatever the vault has.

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

## What a tester found

A second model read the code against the design, and then aimed at it. Each bug was reproduced before it was fixed, and its test is in `sim/vault_trust_test.go` unless another is named.

| Bug | Cause | Fix |
|---|---|---|
| Old disks put a snapshot in the vault. It was the newest, and a restore takes the newest | Only the leader compared the vault with the log, and the uploader did not wait for it | The uploader makes the same comparison |
| A freeze was `stored` in a vault that had been made again, and had no snapshot | The shipper believed the state until the next survey | It reads the manifest when it begins, and the marker has a random number |
| A store that spoiled every log object raised no alarm, and showed a lag under a second | The log was sent again in silence | The alarm lasts until that part has been read back |
| No snapshot ever arrived if an uploader took two seconds to begin | It counted as idle until its first extent was stored, and each successor began again | A step may take a minute while the vault answers |
| With a store that hung only on writes, leadership moved four times in 25 s (`cli.TestAStoreThatIsSlowOnlyToWriteMovesNoLeader`) | A leader's writes were compared with its followers' reads | All are compared by reading the marker |
| A lone outpost halted when its vault came back, if its restore counted fewer restores than the vault | Lineages were ordered by count alone | The dates of their closings must agree too. A wrong clock can now hide old disks whose lineage never shipped |
| Manifests outweighed the log: 1.95 MB against 1.19 | Each lists the whole history, and each snapshot adds an extent to every file that grew | A snapshot waits for four times its manifest in log. That gave 0.26 MB |

At 400 single payments a second and five outposts, the last would by estimate have passed the target for bytes in a week, and the largest object in 200 days.
A manifest now grows with the square root of the time, to about 17 MB in a year. Joining small extents would bound it better, but sends their bytes twice.
A log object counts as at least 4 KiB there, or a quiet outpost would gather 300,000 between two snapshots. Such an outpost's manifests can therefore still outweigh its log.

Bytes were counted on real processes, for one outpost of three replicas with random keys, before snapshots were spaced. New files are what each replica's own snapshots added.

| Run | Sent | Log | New files | Ratio |
|---|---|---|---|---|
| 14.2 million payments and 12 snapshots. The leader was killed 93 times: 67 while an object was being written, and 9 as pruning began | 1,161 MB | 516 MB | 559 to 645 MB | 1.00 to 1.08 |
| 8.1 million payments. The uploader was wiped half way | 738 MB | 278 MB | 431 to 460 MB | 1.00 to 1.04 |

The second run is too short to show the cost of a rebuild to an outpost with a year of key tables. Both vaults were then restored from, with all but the last moment's payments.

These held:

- SeaweedFS under 30,000 payments a second: with 100 ms on each call, at 300 kB/s, and killed. Payments kept their pace and the leader stayed. A restore lost one batch, which was 42 ms old.
- Moving a production outpost's vault by the manual, with the replicas on different paths meanwhile.
- An idle outpost for 27 minutes. At 60x it was pruned, and had at most about 4,500 objects. At speed 1 it adds 1.4 a second, so about 30,000 by the time of its first pruning.
- The largest command, 32 MiB, is a quarter of the largest object.

A true disk that returns to two halted old ones, whose log has the same terms, leads for a moment and is then outvoted and rebuilt. The outpost stays halted, and the vault keeps the true history.

The simulator keeps only 8 KiB of log for the vault, so a busy run's vault often has a gap. Thirty-three runs of `TestFailingVaults` with 1 MiB passed too.

## At peak load

A model added `cli.TestRestoreStormAtPeakLoad`, which is the restore storm at about 31,000 requests a wall second, against the reference peak of 24,000. It passed eight rounds that destroyed one, two and all three outposts,
half of them in blackouts: every answer from more than a second before a loss was replayed.

## Earlier lineages, and a quiet outpost's bytes

A model added both rules.

A lineage now prunes its ancestors, but only those that it is shown to contain. As it begins, it compares its parent's marks in the vault with its own state, as for old disks, and records where the parent ended.

| Option | Verdict |
|---|---|
| Prune a parent that ends before the parting | By reasoning: the side of a fork that was given up can be the shorter one, and the vault may be its only record |
| Prune as soon as the child has two snapshots | By reasoning: a closing can drop entries that the child's log has, and `backup compare` then needs the parent |
| **Compare marks, and wait 30 days** | Chosen. A lineage that has anything more stays for good, and so do those before it |

A log object counted as at least 4 KiB towards the next snapshot, so a quiet outpost could send 1 KiB of manifest for each, however small. It now counts at most double, which bounds manifests at half of the log.
In `sim.TestAQuietOutpostsManifestsDoNotOutweighItsLog` they fell from 70% of the log to 49%. That is at 60x, where an idle object has about 1.4 kB. At speed 1 objects are smaller, so the gain is larger, and so is
the cost: more small objects between two snapshots, which a restore must read. We did not measure either at speed 1.

**A second model found that this could delete the only record of a payment.** A child's log can have all of its parent's, and its ledger still lack the payments. The 30 days were meant for that, and fell short in two ways.

- They ran from the start of the restore, and `backup compare` works only after its end. A restore that waits out a longer blackout had pruned its parent before it learnt that it was one side of a fork.
- After a closing had dropped payments, the parent went all the same. By reading, `backup compare vault` would then have compared the running lineage with itself, and listed nothing.

Nothing is now pruned while a restore waits, or once any restore has dropped an entry of the outpost's own. That includes a last disk's tail which was made again, where it only costs room.
Both cases have a test in `sim/vault_room_test.go`. By reading, a pruning that is cut off leaves a gap which any later lineage excuses, and shared extents are safe. Pruning was not run on real processes.
