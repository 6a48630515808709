# Serving from the hot state

A model wrote this. It is the second step of R28, after [fetching only what is missing](age.md).

## The problem

A wiped or restored replica copied the whole history before it voted. That took 3.8 s at 48 million payments, and trials that models made outside the repo put it at 7.5 hours for ten years.
A second fault in that time stops payments.

## Where cold reads go

| Option | Outcome |
|---|---|
| Each store fetches its own records | Not built. Segments, volumes, key tables and details would each need a protocol, and a record's CRC can't name its content |
| A read blocks until its bytes come | Not built. The apply loop would wait for a vault, and the simulator's one thread can't block |
| A file system under the stores, whose reads fail at once and send for the extent | Chosen. A store only marks files as cold. Details and volumes were added by others with one field each |

The snapshot already had a sum for each extent, so presence needs no bitmap on disk. A list names the files that may be incomplete, and an extent is hashed when it is first wanted.
So a crash, a rejoin and a damaged list are all one case, and a replica that rejoins has its old files again without reading them first.

Whole files are cold, and not prefixes. The hot state therefore swings with the open key table, from about 1 to 9 million keys, and with the open segment. It doesn't grow with age.

## What a command needs

| Option | Outcome |
|---|---|
| Followers fetch before they apply | Not built. With every replica restored, one old retry would stop the outpost whenever the vault did |
| The command carries the pages that were read | Not built. One entry needs its block and a model of up to 8 MB |
| The command carries verdicts, which every replica believes | Not built. One flipped bit in the leader's filter would pay twice everywhere, with equal digests |
| The same, but believed only after a read has failed | Chosen. A replica that has the files works as before, and doesn't even decode them |

A verdict of "unused" names how many tables it covers. Table ids are the same on all replicas, so that is simpler than a log index.

Only tables of UUIDv7 keys are cold. The ledger's own keys are all text, so the old keys that a batch can need are just the sender's, and the leader can list them.
Random keys are four fifths of the bytes and stay hot, so **with random keys a rebuild still grows with the history**. At 160 billion payments they are about 4.5 TB *calc*, or three hours at 400 MB/s.
Leaving them cold would send every payment to a dozen or more remote filters.

One key from the far future puts all later keys below the highest closed key. Each row then gets a verdict of about 22 bytes, and a look-up at the leader. That was not measured.

For any other read in a command there is one fallback: the replica closes, fetches 128 MiB around the miss, and replays. To find such reads, storms printed the stack of every miss in the apply loop.

| What read cold data | Cure |
|---|---|
| Advices, which sum from what their receiver has confirmed | The first version called a segment cold once it was final here. It now waits for the other outposts' reports |
| Every closing that drops entries counted the opening balances | It counts them only if the first dropped entry is one |
| A capture or a forward to an outpost that has been restored | Left, as a known issue |

## Who holds the files

Each replica says in its heartbeats how much it lacks. A table in the Raft log of who holds which file was not built: a wiped disk makes it false at once, and the heartbeat of the present Raft id can't be stale.
So `history_copies` is a lower bound, which counts no replica that is down or has only some files.

The others may merge a table away before a replica has fetched it. To rejoin then was rejected, because two replicas that lack the same table would give up their ids together.
To keep deleted files for it was rejected, because a dead replica would fill the others' disks. It installs a later snapshot, and keeps its log.

## What failed on the way

- **Three wipes in a row lost 25 MB of keys.** The vault was counted as a copy whenever it had the whole log. But its last snapshot was older than the end of a cold table, and only a restore can replay a log.
  Eleven scenarios and 40 storms in the simulator had passed, and the first test on real processes found it. A replica now looks its cold files up in the vault's manifests, by content, before it relies on them. The faulty rule is in 70220c3c.
- A replica that lacked files at first sent no snapshots. After a restore the vault then counted as not whole for the whole fill, so every freeze would have been `pending`. It now sends them, and reads only what the vault lacks.
- The fill began at once, and competed with the replay of the log. It now waits until the replica serves, or for ten seconds. That gain was not measured by itself.

Seven rules were each taken out in turn: verdicts, the use of a found record, the check of a sum, the sync, two holders, the later snapshot and the vault's wait. A test failed for each.

## A restore

The restore leaves cold files in the vault only if there is no other copy to choose, since it then learns of damage too late to choose again. It still reads a file that is new in the last snapshot, which the snapshot before and the log could replace.
That and the log since the vault's last snapshot make a restore just after a burst slower than one at rest.

## Measured

**The target of 1.3 times is not shown.** No run on a quiet machine reached two sizes. These figures are rough, from one run of `bench age --sizes 2000000,18800000 --payments 1000000 --rate 20` on three busy cores, before the fill was put off.

| | 2 million payments | 18.8 million |
|---|---|---|
| A wiped replica votes, s | 0.8 | 1.6 |
| It has everything, s | 0.8 | 5.9 |
| Payments' p99 until then, over that at rest | 1.3 | 1.4 |
| A restored outpost takes a payment, s | 1.5 | 5.3 |
| All its replicas have everything, s | 1.6 | 9.8 |

At 2 million nothing is cold, and the hot state has not reached its usual size. So the ratios of 2.0 and 3.4 mix the hot state's growth with any cost of age, and can't tell them apart.

On 32 quiet cores, with `--small-files` at 4 million payments in 1,160 files and 6,000 payments a second, a restored outpost paid after 2.4 to 4.8 s. But **a rebuild from peers took 127 to 142 s**, about 110 ms a file.
With random keys the replica voted after 1.5 s, and the rest was the fill. With time-ordered keys all of it came before the vote.

The cause was found afterwards. A store with segments of one block calls its training blocks cold, so that simulations have any, and `--small-files` has such segments too. Training then missed one file after another, and each miss closed the replica.
Each reopening also put the fill off for another ten seconds, so it never ran. A miss now starts the fill at once. With 800,000 payments on three busy cores, that took the closings of a whole run from 135 to 6,
and the restore from 18 to 11 s (rough). Segments of the usual size keep their training blocks hot.

The review confirmed that with `bench age --small-files --sizes 3000000 --payments 100000`, which rebuilds at 3.8 million entries, while blocks 256 to 767 train a model. Before 6e7913f4, the replica closed 446 times in four minutes and had not caught up.
After it, the replica voted and had everything in 5.0 s. At 4.7 million no model is being trained, and both programs vote in under 2 s and have everything in under 5, which is why it was hard to reproduce. Each is one rough run on three or four busy cores.

## Review

Another model read this step and the next, and tried to break them.

**The last holder deleted the last copy of some keys.** One replica was filling in, a second fell off the log, and the third went down. No peer was then a holder, so the second took the rule that was meant for a restore,
and installed the first one's snapshot without its cold files. That listed two tables which the first had never fetched, and the second deleted the table into which it had merged them. Had the third disk been lost, so were those keys.
A replica that lacks nothing now fetches everything in that case, unless the vault has the files. Mostly that costs only what it missed. After such a merge it waits for the third replica, and the outpost stops, as it did before this step.
To go on, it would have to keep its own tables under the other's snapshot, which R28 allows and which is not built. A last holder that rejoins, and so has no snapshot, was [covered later](bugs/last-holder-rejoins.md).

**Five replicas lost their history** in one of 50 storms, though at most two disks were being rebuilt at a time. Three were filling in, which two holders allowed. One holder was wiped while the other was down, and voted without the files, by the same rule for a restore. Then the last was wiped.
The holders must now outnumber the disks that the group may lose. And that rule no longer applies while some voter may have the files, unless the vault has them.

`backup compare` refused a disk that had been filling in, though the outpost had all that it lacked. So did a restore that had to count such a disk's entries. Both now read the replica's own data and the vault.

Thirteen kinds of read were each tried on a wiped replica, and again after every extent that they sent for, with cold details too. Each failed or gave the leader's answer. The service runs a read again after a miss, and no such read was found to keep state from the failed try.
The vault's merging and pruning, and resumed audits, were only read, and no fault was found.

[Bounded disks](bounded-disks.md) were built on this later.
