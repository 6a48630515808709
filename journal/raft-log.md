# The Raft log, and copying snapshots

## A log of our own

A payment waits for one sync on a majority, and 15 replicas share a disk of about 300 MB/s. So an
entry has to be written once, and its sync has to be cheap. That ruled out keeping the log in Pebble,
which writes a value to its own log and again to a table. We did not measure that.

With 15 writers, `fdatasync` took 0.7 ms after an overwrite and 1.8 ms after an append, which also
has to sync the file's size. So segments are recycled. A new one is filled with zeros only if the log
is growing slowly, since at capacity that would double the bytes written.

`BenchmarkCommit` runs three replicas over TLS on real files. These are three alternating runs of
each, with recycling and filling switched off for "append". The machine was badly overloaded (load
average over 200 on 32 cores), so only the first row says much.

| Load | Overwrite | Append |
|---|---|---|
| 1 client, 1 KiB, median ms | 1.18, 0.94, 0.93 | 1.32, 1.38, 1.38 |
| 64 clients, 64 B, median ms | 6.7, 5.6, 5.4 | 5.9, 6.8, 5.6 |
| 4 clients, 256 KiB, MB/s | 76, 62, 70 | 71, 60, 85 |

Recycling leaves valid old records after the tail, and a memo could be made to look like a record.
Each use of a file therefore has a random salt that starts its records. Each sync writes exactly one
record, so a valid header after a bad record proves damage and not a torn write.

A new commit index alone is not synced. One consequence: a sole voter would answer ReadIndex with a
commit index from before its restart, because etcd/raft skips its usual check for a group of one. We
hold reads until the leader has applied an entry of its own term.

## Snapshots travel outside Raft

etcd/raft refuses a snapshot whose members don't include the receiver, which is the normal case for a
replica that has just rejoined. It also leaves the follower paused until the leader reports the
outcome. Instead, the leader repeats "my log starts here". The follower fetches a snapshot by
itself, restarts its Raft node from it, and then accepts that message as an empty append.

Each request for a chunk carries a hash of the bytes that the receiver has there. That one rule
resumes a transfer from any source, and repairs a damaged replica's old files in place. We considered
hard links to a lagging follower's live files, and dropped them: a later fetch could write through the
link. So a lagging follower needs room for a second copy while it fetches.

The first version copied files unchecked. One flipped bit on the leader would then have reached a
lagging follower, and left one good replica of three. Scrubbing the source before serving was the
other option, but it reads everything twice and delays the start. A snapshot now records each file's
checksum, extended over new bytes only, and both ends check it as the bytes pass.

## A sync proves nothing about the path

With one replica stopped, `data/` was replaced by a copy under the other two, as moving a volume would. They went on syncing
the files that they had open, and the witness agreed with those. After a reboot all 100 acknowledged payments were gone,
and an id was used again. A deleted log did the same.

So after each sync, and before the witness or any answer, the segment's path must still lead to its device and inode. The old segment
is checked again before a new one is begun, since the new one is made by path and could be in the copy. The scrub checks all the others
once a second. The replica halts and does not rebuild: the original may be the only current disk, and only an operator can put it back.
The ledger's files need no such check, since a snapshot reads them back by path before the log is cut.

The check takes 2.6 µs (`BenchmarkWrite`), so we expected it to be free. With `stat` it was not. The likely cause is that since 6.13, Linux gives
the next write a fine-grained time once a file's times have been read, which dirties the inode at every write. Asking `statx` for the inode
alone ended the loss. These are the medians in ms of `BenchmarkCommit/1x1024B`, in seven alternating runs at a load average of 35, on ext4:

| Check | Runs | Median |
|---|---|---|
| None | 0.61, 0.81, 0.85, 0.91, 0.98, 0.96, 0.95 | 0.91 |
| `stat` | 0.84, 0.98, 1.03, 1.11, 1.12, 1.06, 1.08 | 1.06 |
| `statx`, inode only | 0.79, 0.82, 0.89, 1.11, 1.13, 0.94, 0.90 | 0.90 |
