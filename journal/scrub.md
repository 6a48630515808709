# The scrub

Damage must be found while the other replicas still have good copies. The first scrub was three: streams, keys and the
archive each walked their own records, through their open files. So it read the page cache, where a replica's data may stay for
months. It never read the log or the snapshot, which a running replica hardly reads either. A power cut would have shown all that
damage on every replica at once.

## One scrub of checksums

A restart needs `identity`, `snapshot`, the files that the snapshot lists, and the log. The snapshot already has a checksum
for each of its files, so the scrub needs to know no format, and covers any file that the ledger adds later. The three
walkers were deleted. What the ledger has written since the snapshot is not scrubbed, since a restart writes it again.
Neither is `clock`, which a start does without. `owner` and the files beside `data/` have [a scrub of their own](bugs/n20-j27-scrub.md).

The price is that damage shows at the end of its file, and not at its record.

Knowing no format at all was a wrong guess. A whole record that takes the place of another of the same size, as after a misdirected write, leaves the file's
CRC-32C as it was, for the reason below. In the simulator the scrub then missed a stream's record and a point of the history, which the old walkers saw.
Another polynomial in the snapshot would change a format that replicas of two releases exchange, and a sum learned on the first pass would vouch for earlier damage. So the
scrub also checks the first eight bytes of each such record as they go by, since those say where it belongs. Pages of keys and sets of past balances
have no such head, and are held to the checksum alone.

The log keeps a running checksum of each segment, in memory. It is the IEEE polynomial on purpose. Records end in their own CRC-32C, and a
CRC-32C over such records is the same for any records of the same sizes. A dropped write to a recycled segment leaves just that.

## Reaching the disk

| Option | Outcome |
|---|---|
| `posix_fadvise(DONTNEED)`, then read | Not built. It is only advice, and it evicts pages in use, such as the log's tail and the keys' filters |
| `O_DIRECT` on a handle of its own | Chosen. It leaves the cache alone. Reads are 128 KiB, since ext4 makes a writer of that file wait for one |
| `F_NOCACHE` on macOS | It [still answers from cached pages](https://github.com/axboe/fio/issues/48), so there the scrub reads as any reader does |

**The rebuild had to read the disk too.** It keeps each chunk whose hash matches the source's. Through the cache, the damaged
chunk would match and stay, and the scrub would start the rebuild again for ever.

To check this, a network ran on a loop-mounted ext4 image, and four bytes were changed in the image under a follower. Ordinary reads
still gave the good bytes. With the damage in a log segment, the snapshot, a key table or a stream's segment, the
follower rebuilt itself once, within seconds, and the disk then had the right bytes.

## What damage leads to

The replica leaves at once, as for any other damage. Waiting until the others can spare it would keep the outpost up
with one replica down and another damaged. But it would acknowledge payments on a disk that it knows no restart can open.

## Pace

Each second it reads up to 2 MiB of the snapshot's files, about the old pace, and 512 KiB of the log and the snapshot itself. With one
queue, the log would wait a day for each 180 GB of history. These are now real reads, so 15 replicas that share one disk take up to 39 MB/s of it.
