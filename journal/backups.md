# Whose data it is, and how whole and new a backup is

## The problem

All of these were reproduced on 3bbeb9b.

| Done | Result |
|---|---|
| One follower started on a rehearsal network's `data/` | It won an election, and 941 foreign payments became final. With a newer membership in that folder, a healthy replica took itself for removed and wiped its disk |
| One byte cut off a backup's last log file | The restore succeeded without the last record, which in a backup holds up to 4 MiB of commands |
| A backup from a replica that had paused its log | Dated now, and without every payment since the pause |
| A live backup while the replica recycled a segment | Later commands under earlier indexes, in 6 of 94 exports |

## The owner

`identity` can't grow, since 3bbeb9b takes extra bytes there for damage and would wipe the disk on a step back. So the
mark is a file of its own. It is checked before the Raft group starts, because the first hello is enough to do harm.
It has a checksum, so that a flipped bit reads as no mark and not as another owner.

A mark doesn't bind a process of 3bbeb9b. New outposts therefore also get a lineage of their own in place of 0. That
release already ignores a peer of another lineage, so this cost no new message.

Unmarked data is compared with the genesis. A snapshot settles it: each stream's chained hash after its openings covers
the genesis time and every opening balance. But the first snapshot comes after about eight idle hours, and until then the
folder has no genesis at all, only a log that replays on any. We use only what an outpost's own log can't contain:

| In the log | Shows |
|---|---|
| The first piece after a stream's openings doesn't chain on from them | Another network |
| The first watermark is from before the genesis | Another network, founded earlier |
| A watermark of the outpost's own stream | Another outpost. Only restores of format 1 took those in |

We first let any restore excuse an own watermark, and a test found that an outpost restored from its peers then fitted
every outpost. We also first stopped at one piece that chained, which missed other balances in another stream.
The first clock reading was rejected as evidence: an honest one can lie an hour before the genesis, or years after it.

### Data that proves nothing

At first, data passed if nothing contradicted it. That let through an unmarked folder with no snapshot and no entry from any link, from a network founded
later or within moments, and in a network that 3bbeb9b founded it did the full harm. The rehearsal had replaced mars/1 and mars/2. Its mars/3 data was started on a
machine with no witness, and both healthy replicas gave up their data at its first hello. So data is now marked only on proof.

| Option | Verdict |
|---|---|
| Distrust a newer membership in a hello | The foreign replica could still win an election, and peers on 3bbeb9b would not distrust it |
| Ask the peers whether the logs match | Two young logs have the same terms and indexes, so it needs a new message, which 3bbeb9b doesn't answer |
| Treat such data as damaged, and rejoin | Loses everything if all replicas reboot into the new release, or if there is only one |
| Proof by content | Kept. A snapshot, or a log with a piece that chains from the openings and a watermark of every other outpost |
| Proof by the witness | Added. Its tag covers the network's id and the path, and 3bbeb9b wrote it, so a rolling upgrade needs no operator |
| The operator's word | Added, for a reboot. It is a command and not a flag of `node`, since a flag would stay in the service's file |

The witness must have seen exactly this state, or the write before it. The test that a replica applies to its own disk allows any later state, which
a busier rehearsal would pass. Damage that only the ledger would find is no excuse either, since the hello goes out before the ledger opens.

A backup is not refused for want of proof, since it may be the last copy. It has a name, a restore starts a new lineage that wipes no peer, and
the operator is asked anyway. A new backup of unproven data gets no checksum, so that copying proves nothing.

Two networks founded in the same second with the same openings have the same genesis, and no content tells their unmarked data apart.

## A whole backup

The log's reader drops a bad last record as a torn write, which is right for a replica and wrong for a backup. We
considered a list of hashes of all files. It would add nothing: the snapshot has the size and checksum of every state file,
and records are checksummed and numbered, so the only thing unknown is where the log ends. `backup.toml` has always
had that as `index`. Requiring the log to end exactly there proves older backups as whole as new ones. The new `checksum` covers
`backup.toml` itself, and also says that the source's owner was checked.

A data folder has no such index. It is still taken only inside a replica's folder, where a replica left it.

## A recent backup

| Way to learn what is committed | Verdict |
|---|---|
| The highest commit index in the replicas' statuses | A new or deposed leader understates it. A stopped disk from before a restore can have a higher index in another log |
| Wait for the local commit index to move | Shows that the replica moves, not that it has caught up |
| A linearizable read at the replica itself, then its applied index | Chosen. It uses calls that 3bbeb9b serves, and works during a restore |

The disk marks a commit only with its next write, so the copy waits for that: one mission second at most when idle. The price is
that a stopped replica of a serving outpost can no longer be backed up.

With no majority nobody can say what is committed, so the disk is saved as it is and dated by the clock reading in its last command.
File times would not do: a restart rewrites the last record, a paused replica still writes its votes, and copies lose them.

## Recycled segments

A backup indexes the log and then reads the entries, which were checked only by their own checksum and term. With entries of one size, a recycled
segment has a sound entry at every old offset. The index now keeps each entry's checksum, at 8 more bytes an entry with padding, and a mismatch
starts the copy again. The old test staged this with entries of mixed sizes and never read them.

## A damaged mark

A damaged `owner` first counted as none. The storm test then cut it short on a young replica and rebooted the machine, so that neither the
content nor the witness could prove anything, and one damaged file needed an operator. Every other file's damage ends in a rebuild. Taking a
damaged mark for the replica's own would be a guess, so the mark is now kept twice.
