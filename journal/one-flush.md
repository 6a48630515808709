# One flush for each write of the log

A model wrote this, and the code that it describes.

## The problem

`steady`'s median was 4.8 ms in the fourth release, against 2.4 in the first. Each write of the log also overwrites `state-of-log`, and that had a sync of its own.
Outside ext4 it had two, since Pebble's `SyncTo` is a full sync there. Prototypes outside the repository, on a busy host, gave these medians:

| | A bare write, µs | `steady`, ms | |
|---|---|---|---|
| Two syncs | 241 | 2.66 | |
| No `state-of-log` | 134 | 1.35 | Unsafe: peers could not go on beside an unreadable log, and a restore would not see that a log was cut short |
| The end in a page of the segment | 159 | 1.49 | Portable, but lost with the file that it describes |
| `sync_file_range` on the small file, and one `fdatasync` | 160 | 1.58 | Chosen. The format stays |

## Why one flush is enough

`disk.Companion` starts both writes, waits until the device has taken the small file's page, and then syncs the segment. A device's flush covers every write that it had completed before.
ext4 and XFS don't record when an overwrite reached the device, so each `fdatasync` must be followed by a flush that began after the call. The small file needs nothing else while its size and its block stay the same.

We first thought that the file system's type was enough to know that. It is not: `cp` clones a file on XFS, and the next overwrite then goes to a new block, which only XFS's journal knows of.
So after each write the companion asks where its block is, and syncs itself if that has changed. It also syncs itself on any other file system, if the segment is on another device,
and if either file has ext4's `j` attribute or is on XFS's realtime device.

## Power cuts

`scripts/power-cuts.sh` runs the replica's own write in a virtual machine with Linux 6.1. Each disk is an `nbdkit` with a write-back cache, and a cut kills the machine and the disks, so all that was not flushed is lost.
Killing only the machine would show nothing, since the host keeps what the guest has written. The next boot must find every write that was reported, in the log and in its recorded end.

| Cuts that lost a write | As built | Planted: no `sync_file_range` | Planted: no check of the block |
|---|---|---|---|
| ext4 | 0 of 30 | 3 of 3 | 0 of 6 |
| ext4 with `fast_commit` | 0 of 30 | 3 of 3 | 0 of 6 |
| ext4 with `data=journal` | 0 of 30 | 0 of 3 | 0 of 6 |
| XFS | 0 of 30 | 3 of 3 | 0 of 6 |
| XFS, with the file cloned before one write in four | 0 of 30 | 1 of 3 | 5 of 6 |
| btrfs, which gets two syncs | 0 of 30 | 0 of 3 | 0 of 6 |

The machine is emulated and slow, so each ext4 or XFS disk took only 1,100 to 2,300 writes. No physical disk, RAID or thin volume was tried.
